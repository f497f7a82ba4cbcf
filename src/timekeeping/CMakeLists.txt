needlepoint_module(timekeeping USES store)
