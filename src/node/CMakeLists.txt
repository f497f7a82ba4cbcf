needlepoint_module(node USES live switch sampled stream api deploy)
