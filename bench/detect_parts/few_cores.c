// Preloaded into FastNetMon, which takes a ring of 256 MB for each core that it hears of.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
long sysconf(int name) {
  return name == _SC_NPROCESSORS_ONLN ? CORES : ((long (*)(int))dlsym(RTLD_NEXT, "sysconf"))(name);
}
