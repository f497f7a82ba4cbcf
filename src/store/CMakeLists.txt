needlepoint_module(store WALL_CLOCK USES net)
