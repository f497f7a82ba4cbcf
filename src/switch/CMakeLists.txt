needlepoint_module(switch USES store)
