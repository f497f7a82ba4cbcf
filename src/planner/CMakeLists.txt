needlepoint_module(planner USES store)
