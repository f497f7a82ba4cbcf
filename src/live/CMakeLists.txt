needlepoint_module(live WALL_CLOCK USES packet)
