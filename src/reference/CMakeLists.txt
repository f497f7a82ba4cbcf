needlepoint_module(reference USES query LIBRARIES hwy)
