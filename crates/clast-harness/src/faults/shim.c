/* An LD_PRELOAD library for the servers of a `clast dev` cluster. It intercepts the C library, so
 * it treats slot files and the Raft stores alike, and relies on no hook in the code under test.
 *
 * A server started with `--config DIR/config/NAME.toml` uses these files in DIR/shim/NAME:
 *
 *   control        A shared `struct control`: the clock offset and the disk errors to return.
 *   undo-INODE     For each write or truncation since the file's last sync: a `struct undo_header`
 *                  and the previous bytes.
 *   entries-PATH   The names that a directory had at its last sync. `%` replaces each `/`.
 *
 * shim.rs uses the last two to undo what a power loss could lose. Durability is thus simulated,
 * and a sync only takes SYNC_DURATION_US.
 *
 * The library also makes a Raft store seal its journal after SEALED_JOURNAL_LENGTH bytes.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define LOCK_COUNT 64
#define SECTOR_LENGTH 4096
#define DELAY_STEP_MS 10
#define SYNC_DURATION_US 2000
#define CURRENT_POSITION (-1)
#define FJALL_JOURNAL_LIMIT 64000000
#define SEALED_JOURNAL_LENGTH 48000

struct control {
    int64_t clock_offset_seconds;
    int64_t write_errno;
    int64_t sync_errno;
    int64_t read_errno;
    /* Nonzero limits the errors to the `volumes` directory. */
    int64_t spares_raft_store;
    /* Above 1, disk N of a node is the subdirectory disk-N of disk 0. */
    int64_t disk_count;
    /* The disk that the next two fields apply to. */
    int64_t faulty_disk;
    int64_t disk_delay_ms;
    int64_t disk_write_errno;
    /* Bit N of the mask makes sector N after the offset unreadable, until a write clears it. */
    int64_t bad_inode;
    int64_t bad_offset;
    int64_t bad_sector_delay_ms;
    int64_t bad_sector_mask;
    /* The error of every operation on `faulty_disk`. */
    int64_t disk_errno;
    /* The error of opening a path on any disk. Open descriptors keep working. */
    int64_t open_errno;
    /* Nonzero makes disk 0 a device of its own, like the further disks. */
    int64_t mounts_first_disk;
};

struct undo_header {
    uint64_t file_length;
    uint64_t offset;
    uint64_t byte_count;
};

/* A descriptor in the data directory. */
struct target {
    struct stat status;
    char path[PATH_MAX];
    char *relative_path;
    pthread_mutex_t *lock;
};

static volatile struct control *control;
static char *data_path;
static int state_directory;
static pthread_mutex_t locks[LOCK_COUNT];

static void require_success(int is_successful, const char *operation) {
    if (!is_successful) {
        fprintf(stderr, "fault shim panicked: cannot %s: %m\n", operation);
        abort();
    }
}

__attribute__((constructor)) static void initialize_shim(int argument_count, char **arguments) {
    if (argument_count != 4 || strcmp(arguments[2], "--config") != 0) return;
    char *root = strdup(arguments[3]);
    *strrchr(root, '.') = 0;
    char *name = strrchr(root, '/');
    *name++ = 0;
    *strrchr(root, '/') = 0;
    char *state_path;
    require_success(asprintf(&data_path, "%s/data/%s", root, name) > 0 &&
                        asprintf(&state_path, "%s/shim/%s", root, name) > 0,
                    "allocate a path");
    state_directory = open(state_path, O_DIRECTORY | O_CLOEXEC);
    int descriptor = openat(state_directory, "control", O_RDWR | O_CLOEXEC);
    void *mapping = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    require_success(mapping != MAP_FAILED, "map the control file");
    control = mapping;
    char *directories = data_path;
    int is_new = control->disk_count > 1 && mkdir(data_path, 0777) == 0;
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/lost+found", data_path);
    require_success(!is_new || !control->mounts_first_disk || mkdir(path, 0777) == 0, "create a disk");
    for (int index = 1; index < control->disk_count; index++) {
        snprintf(path, sizeof path, "%s/disk-%d", data_path, index);
        require_success(!is_new || (mkdir(path, 0777) == 0 && mkdir(strcat(path, "/lost+found"), 0777) == 0),
                        "create a disk");
        require_success(asprintf(&directories, "%s,%s/disk-%d", directories, data_path, index) > 0 &&
                            setenv("CLAST_DATA_DIRECTORIES", directories, 1) == 0,
                        "add a disk");
    }
}

static int find_target(int descriptor, struct target *target) {
    if (!control || fstat(descriptor, &target->status) != 0) return 0;
    if (!S_ISREG(target->status.st_mode) && !S_ISDIR(target->status.st_mode)) return 0;
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, target->path, sizeof target->path - 1);
    require_success(length > 0, "resolve a descriptor");
    target->path[length] = 0;
    target->relative_path = target->path + strlen(data_path);
    target->lock = &locks[target->status.st_ino % LOCK_COUNT];
    return strncmp(target->path, data_path, strlen(data_path)) == 0;
}

/* Returns the index of the disk of `path`, or -1. */
static int find_disk(const char *path) {
    if (strncmp(path, data_path, strlen(data_path)) != 0) return -1;
    int index = 0;
    sscanf(path + strlen(data_path), "/disk-%d", &index);
    return index;
}

static int is_on_faulty_disk(const char *path) { return find_disk(path) == control->faulty_disk; }

/* Delays an operation on `path`, and returns whether it must fail with `errno`. Clearing the delay
 * also ends the operations that are waiting. */
static int apply_disk_fault(const char *path) {
    if (!control || !(control->disk_delay_ms || control->disk_errno)) return 0;
    if (!path || !is_on_faulty_disk(path)) return 0;
    for (int64_t time_ms = 0; time_ms < control->disk_delay_ms; time_ms += DELAY_STEP_MS) {
        usleep(DELAY_STEP_MS * 1000);
    }
    int64_t error = control->disk_errno;
    if (error) errno = error;
    return error != 0;
}

/* Returns the bits of the bad sectors that overlap `length` bytes at `offset`. */
static int64_t find_bad_sectors(const struct target *target, int64_t offset, int64_t length) {
    if ((int64_t)target->status.st_ino != control->bad_inode) return 0;
    int64_t mask = 0;
    for (int index = 0; index < 63; index++) {
        int64_t start = control->bad_offset + index * SECTOR_LENGTH;
        if (offset < start + SECTOR_LENGTH && start < offset + length) mask |= (int64_t)1 << index;
    }
    return mask & control->bad_sector_mask;
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = va_arg(arguments, mode_t);
    va_end(arguments);
    if (apply_disk_fault(path)) return -1;
    int64_t error = control ? control->open_errno : 0;
    if (error && find_disk(path) >= 0) return errno = error, -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

/* A disk is a device of its own while it has `lost+found`. Returns a number for that device, or else 0. */
static int find_mounted_disk(const char *path) {
    int index = find_disk(path);
    char marker[PATH_MAX];
    snprintf(marker, sizeof marker, "%s/disk-%d/lost+found", data_path, index);
    if (index > 0 && access(marker, F_OK) == 0) return index;
    snprintf(marker, sizeof marker, "%s/lost+found", data_path);
    return index >= 0 && access(marker, F_OK) == 0 ? control->disk_count : 0;
}

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *status) {
    /* Rust probes for this call with a null path, which the declaration rules out. */
    const char *volatile nullable_path = path;
    if (apply_disk_fault(nullable_path)) return -1;
    int result = syscall(SYS_statx, directory, path, flags, mask, status);
    if (result != 0 || !control || control->disk_count < 2) return result;
    struct target target;
    if (!*path && find_target(directory, &target)) path = target.path;
    status->stx_dev_major += find_mounted_disk(path);
    return 0;
}

static int inject_error(const struct target *target, int64_t error) {
    if (!error || (control->spares_raft_store && !strstr(target->relative_path, "/volumes"))) return 0;
    errno = error;
    return 1;
}

static char *format_undo_name(const struct target *target, char name[static 32]) {
    snprintf(name, 32, "undo-%lu", (unsigned long)target->status.st_ino);
    return name;
}

/* The caller's descriptor may be write-only, and its position must not change. */
static int open_reader(int descriptor) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return open(link, O_RDONLY | O_CLOEXEC);
}

/* Saves up to `length` bytes at `offset`, and the file's length. The caller holds the lock. */
static void record_undo(int descriptor, struct target *target, off_t offset, uint64_t length) {
    require_success(fstat(descriptor, &target->status) == 0, "measure a file");
    off_t file_length = target->status.st_size;
    if (offset == CURRENT_POSITION) {
        offset = fcntl(descriptor, F_GETFL) & O_APPEND ? file_length : lseek(descriptor, 0, SEEK_CUR);
    }
    uint64_t remaining_length = offset < file_length ? file_length - offset : 0;
    struct undo_header header = {file_length, offset, length < remaining_length ? length : remaining_length};
    char name[32], *bytes = calloc(header.byte_count + 1, 1);
    if (header.byte_count > 0) {
        int reader = open_reader(descriptor);
        require_success(syscall(SYS_pread64, reader, bytes, header.byte_count, offset) >= 0, "read a file");
        close(reader);
    }
    int log = openat(state_directory, format_undo_name(target, name),
                     O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    struct iovec buffers[] = {{&header, sizeof header}, {bytes, header.byte_count}};
    require_success(syscall(SYS_writev, log, buffers, 2) == (long)(sizeof header + header.byte_count),
                    "append to an undo log");
    close(log);
    free(bytes);
}

static void record_entries(int descriptor, struct target *target) {
    char name[NAME_MAX], temporary_name[32];
    snprintf(name, sizeof name, "entries-%.200s", target->relative_path);
    for (char *slash; (slash = strchr(name, '/'));) *slash = '%';
    snprintf(temporary_name, sizeof temporary_name, "temporary-%d", gettid());
    DIR *directory = fdopendir(openat(descriptor, ".", O_DIRECTORY | O_CLOEXEC));
    int list = openat(state_directory, temporary_name, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    require_success(directory && list >= 0, "list a directory");
    for (struct dirent *entry; (entry = readdir(directory));) dprintf(list, "%s\n", entry->d_name);
    closedir(directory);
    close(list);
    require_success(renameat(state_directory, temporary_name, state_directory, name) == 0, "save a listing");
}

static ssize_t write_buffers(int descriptor, const struct iovec *buffers, int count, off_t offset) {
    struct target target;
    int is_target = find_target(descriptor, &target);
    if (is_target) {
        if (apply_disk_fault(target.path)) return -1;
        if (inject_error(&target, control->write_errno)) return -1;
        int64_t error = control->disk_write_errno;
        if (error && is_on_faulty_disk(target.path)) return errno = error, -1;
        uint64_t length = 0;
        for (int index = 0; index < count; index++) length += buffers[index].iov_len;
        __sync_fetch_and_and(&control->bad_sector_mask, ~find_bad_sectors(&target, offset, length));
        pthread_mutex_lock(target.lock);
        record_undo(descriptor, &target, offset, length);
    }
    ssize_t result = offset == CURRENT_POSITION ? syscall(SYS_writev, descriptor, buffers, count)
                                                : pwritev(descriptor, buffers, count, offset);
    if (is_target) pthread_mutex_unlock(target.lock);
    return result;
}

ssize_t writev(int descriptor, const struct iovec *buffers, int count) {
    return write_buffers(descriptor, buffers, count, CURRENT_POSITION);
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    return write_buffers(descriptor, &(struct iovec){(void *)bytes, length}, 1, CURRENT_POSITION);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    return write_buffers(descriptor, &(struct iovec){(void *)bytes, length}, 1, offset);
}

ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t offset) {
    struct target target;
    int has_fault = control && (control->read_errno || control->disk_delay_ms || control->disk_errno ||
                                control->bad_sector_mask);
    if (has_fault && find_target(descriptor, &target)) {
        if (apply_disk_fault(target.path)) return -1;
        if (inject_error(&target, control->read_errno)) return -1;
        int64_t mask = find_bad_sectors(&target, offset, length);
        if (mask) {
            /* As from the page cache, a read returns the bytes before the first bad sector. */
            int64_t start = control->bad_offset + __builtin_ctzll(mask) * SECTOR_LENGTH;
            if (start <= offset || fcntl(descriptor, F_GETFL) & O_DIRECT) {
                usleep(control->bad_sector_delay_ms * 1000);
                return errno = EIO, -1;
            }
            length = start - offset;
        }
    }
    return syscall(SYS_pread64, descriptor, bytes, length, offset);
}

/* Returns the number of bytes from `offset` to a trailing hole, or an upper bound. Restoring the
 * length restores that hole, which is most of a preallocated Raft journal. */
static uint64_t measure_allocated_tail(int descriptor, off_t offset) {
    int reader = open_reader(descriptor);
    off_t hole = lseek(reader, offset, SEEK_HOLE);
    int is_trailing = hole >= 0 && lseek(reader, hole, SEEK_DATA) < 0 && errno == ENXIO;
    close(reader);
    return is_trailing ? (uint64_t)(hole - offset) : UINT64_MAX;
}

int ftruncate64(int descriptor, off64_t length) {
    struct target target;
    if (!find_target(descriptor, &target)) return syscall(SYS_ftruncate, descriptor, length);
    pthread_mutex_lock(target.lock);
    record_undo(descriptor, &target, length, measure_allocated_tail(descriptor, length));
    int result = syscall(SYS_ftruncate, descriptor, length);
    pthread_mutex_unlock(target.lock);
    return result;
}

/* Before a flush, a worker of fjall seals the journal if its position exceeds a constant limit. */
off64_t lseek64(int descriptor, off64_t offset, int whence) {
    off64_t position = syscall(SYS_lseek, descriptor, offset, whence);
    if (whence != SEEK_CUR || position < SEALED_JOURNAL_LENGTH) return position;
    char thread_name[16] = "";
    prctl(PR_GET_NAME, thread_name);
    struct target target;
    int is_limit_check = strcmp(thread_name, "fjall:worker") == 0 && find_target(descriptor, &target) &&
                         strstr(target.relative_path, ".jnl");
    return is_limit_check ? position + FJALL_JOURNAL_LIMIT : position;
}

int fsync(int descriptor) {
    struct target target;
    if (!find_target(descriptor, &target)) return 0;
    if (apply_disk_fault(target.path)) return -1;
    if (inject_error(&target, control->sync_errno)) return -1;
    char name[32];
    pthread_mutex_lock(target.lock);
    /* The lock keeps a write that starts during the sync from counting as synced. */
    usleep(SYNC_DURATION_US);
    if (S_ISDIR(target.status.st_mode)) {
        record_entries(descriptor, &target);
    } else {
        unlinkat(state_directory, format_undo_name(&target, name), 0);
    }
    pthread_mutex_unlock(target.lock);
    return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*read_clock)(clockid_t, struct timespec *);
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = read_clock(clock, time);
    if (control && clock == CLOCK_REALTIME) time->tv_sec += control->clock_offset_seconds;
    return result;
}
