needlepoint_module(traffic USES query config)
