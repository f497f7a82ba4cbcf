find_package(OpenSSL REQUIRED)
pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)
needlepoint_module(net WALL_CLOCK USES base LIBRARIES OpenSSL::SSL PkgConfig::NGHTTP2)
target_link_libraries(net_test np_runtime)
