needlepoint_module(launch USES traffic store)
