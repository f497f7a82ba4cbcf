needlepoint_module(property USES query config)
