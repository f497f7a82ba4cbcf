needlepoint_module(store USES net)
