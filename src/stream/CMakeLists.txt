needlepoint_module(stream USES allocate store)
