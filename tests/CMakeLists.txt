add_subdirectory(property)

# Each *_test.py drives the built program from outside. The sanitizers run only the unit tests.
if(NOT NEEDLEPOINT_SANITIZE)
  configure_file(${CMAKE_SOURCE_DIR}/cmake/PythonTests.cmake.in PythonTests.cmake @ONLY)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
               ${CMAKE_CURRENT_BINARY_DIR}/PythonTests.cmake)
endif()
