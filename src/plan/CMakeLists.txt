needlepoint_module(plan USES bounds)
