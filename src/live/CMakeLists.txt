pkg_check_modules(XDP REQUIRED IMPORTED_TARGET GLOBAL libxdp libbpf)
needlepoint_module(live WALL_CLOCK USES packet LIBRARIES PkgConfig::XDP)
