// Preloaded into a node, this blocks its syncs while AUDIT_STALL_FILE exists, and delays each by
// 30 to 80 ms while AUDIT_SLOW_SYNC_FILE exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_after_stall(long system_call, int descriptor) {
  while (access(getenv("AUDIT_STALL_FILE"), F_OK) == 0) usleep(10000);
  if (access(getenv("AUDIT_SLOW_SYNC_FILE"), F_OK) == 0) usleep(30000 + random() % 50000);
  return syscall(system_call, descriptor);
}

int fsync(int descriptor) { return sync_after_stall(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_after_stall(SYS_fdatasync, descriptor); }
