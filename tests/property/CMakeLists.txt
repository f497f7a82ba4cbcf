needlepoint_module(property USES allocate reference)
