needlepoint_module(property USES planning reference)
