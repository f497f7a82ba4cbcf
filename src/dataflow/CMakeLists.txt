needlepoint_module(dataflow USES pipeline)
