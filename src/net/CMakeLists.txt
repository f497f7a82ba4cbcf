find_package(OpenSSL REQUIRED)
needlepoint_module(net USES messages LIBRARIES OpenSSL::SSL)
