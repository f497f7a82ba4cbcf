pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET GLOBAL libpcap)
pkg_check_modules(ARCHIVE REQUIRED IMPORTED_TARGET GLOBAL libarchive)
needlepoint_module(capture USES config LIBRARIES PkgConfig::PCAP PkgConfig::ARCHIVE)
