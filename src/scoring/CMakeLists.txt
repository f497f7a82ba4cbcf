needlepoint_module(scoring USES reference delivery)
