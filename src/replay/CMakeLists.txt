needlepoint_module(replay USES node)
