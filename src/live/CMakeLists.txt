needlepoint_module(live USES packet)
