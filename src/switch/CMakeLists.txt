needlepoint_module(switch USES store)
target_link_libraries(switch_bench np_allocate np_traffic)
