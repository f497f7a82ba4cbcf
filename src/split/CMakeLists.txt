needlepoint_module(split USES bounds)
target_link_libraries(split_test np_traffic)
