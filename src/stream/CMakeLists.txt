needlepoint_module(stream USES store)
