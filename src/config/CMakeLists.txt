needlepoint_module(config USES packet)
