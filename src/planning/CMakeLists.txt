pkg_check_modules(CBC REQUIRED IMPORTED_TARGET GLOBAL cbc)
needlepoint_module(planning USES dataflow)
target_link_libraries(np_planning PRIVATE PkgConfig::CBC)
target_link_libraries(planner_bench np_traffic)
