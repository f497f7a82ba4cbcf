needlepoint_module(node USES live switch stream api deploy)
