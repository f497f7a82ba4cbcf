needlepoint_module(emulator USES program LIBRARIES hwy)
