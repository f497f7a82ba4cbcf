// Preloaded into a node, this shifts its wall clock by the nanoseconds in the file that CLOCK_ERROR
// names. The file is mapped, so a step takes effect at once; libfaketime rereads its file either
// once a second or at every call.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

enum { kSecond = 1000000000 };

static const volatile int64_t* error;

__attribute__((constructor)) static void MapError(void) {
  error =
      mmap(NULL, sizeof *error, PROT_READ, MAP_SHARED, open(getenv("CLOCK_ERROR"), O_RDONLY), 0);
  if (error == MAP_FAILED) abort();
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  if (real == NULL) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int status = real(clock, time);
  if (status != 0 || clock != CLOCK_REALTIME || error == NULL) return status;
  const int64_t shifted = time->tv_sec * kSecond + time->tv_nsec + *error;
  *time = (struct timespec){shifted / kSecond, shifted % kSecond};
  return 0;
}
