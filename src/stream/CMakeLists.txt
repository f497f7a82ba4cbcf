needlepoint_module(stream USES timekeeping)
