needlepoint_module(runtime WALL_CLOCK USES plan protocol net)
