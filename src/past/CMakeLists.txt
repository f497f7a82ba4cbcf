needlepoint_module(past USES switch sampled)
target_link_libraries(past_test np_reference)
