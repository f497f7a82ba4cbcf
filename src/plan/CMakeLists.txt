needlepoint_module(plan USES split)
