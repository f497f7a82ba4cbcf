needlepoint_module(planning USES dataflow)
