find_package(OpenSSL REQUIRED)
needlepoint_module(net WALL_CLOCK USES messages LIBRARIES OpenSSL::SSL)
