needlepoint_module(launch USES traffic switch stream api)
