needlepoint_module(store USES runtime)
