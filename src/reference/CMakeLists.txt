needlepoint_module(reference USES query)
