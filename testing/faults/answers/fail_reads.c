// Preloaded into a server. While the file $FAILURE_TRIGGER exists, pread fails with EIO for every
// file whose path contains $FAILURE_PATH. No stored byte changes.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *data, size_t size, off64_t offset) {
  char link_path[64], target_path[4096] = {0};
  if (access(getenv("FAILURE_TRIGGER"), F_OK) == 0) {
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, target_path, sizeof target_path - 1) > 0 &&
        strstr(target_path, getenv("FAILURE_PATH"))) {
      errno = EIO;
      return -1;
    }
  }
  return syscall(SYS_pread64, descriptor, data, size, offset);
}

ssize_t pread(int descriptor, void *data, size_t size, off_t offset) {
  return pread64(descriptor, data, size, offset);
}
