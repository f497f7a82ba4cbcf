needlepoint_module(planner USES delivery)
