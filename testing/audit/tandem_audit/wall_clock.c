// Preloaded into a node, this adds the 64-bit seconds in AUDIT_CLOCK_FILE to its wall clock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*read_clock)(clockid_t, struct timespec *);
static const volatile int64_t *offset_seconds;

__attribute__((constructor)) static void map_offset(void) {
  int descriptor = open(getenv("AUDIT_CLOCK_FILE"), O_RDONLY);
  offset_seconds = mmap(NULL, sizeof *offset_seconds, PROT_READ, MAP_SHARED, descriptor, 0);
  if (offset_seconds == MAP_FAILED) abort();
  close(descriptor);
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *result) {
  if (read_clock == NULL) map_offset();
  int status = read_clock(clock, result);
  if (status == 0 && clock == CLOCK_REALTIME) result->tv_sec += *offset_seconds;
  return status;
}
