find_package(Boost 1.81 REQUIRED COMPONENTS url)
needlepoint_module(config USES packet LIBRARIES Boost::url)
