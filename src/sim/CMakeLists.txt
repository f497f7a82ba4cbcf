needlepoint_module(sim USES reference switch sampled stream planner EXCLUDE simulate_main.cc)

target_link_libraries(sim_test np_node)
target_link_libraries(twins_bench np_traffic)

add_executable(simulate EXCLUDE_FROM_ALL simulate_main.cc)
target_link_libraries(simulate np_sim)
add_dependencies(tests simulate)
