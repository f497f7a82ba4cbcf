needlepoint_module(control USES allocate store)
target_link_libraries(control_test np_planner)
