needlepoint_module(pipeline USES query config)
