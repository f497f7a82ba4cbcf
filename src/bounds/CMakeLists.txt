needlepoint_module(bounds USES program)
target_link_libraries(bounds_test np_reference)
