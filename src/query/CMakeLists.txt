needlepoint_module(query USES packet)
