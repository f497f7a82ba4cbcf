find_package(OpenSSL REQUIRED)
needlepoint_module(net WALL_CLOCK USES base LIBRARIES OpenSSL::SSL)
target_link_libraries(net_test np_runtime)
