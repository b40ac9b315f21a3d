// A FUSE passthrough that gives each storage node the timing of one hard disk with no page cache.
//
//   hdd BACKING_DIRECTORY MOUNT_DIRECTORY STATS_FILE
//
// Each top-level directory is one disk, which serves one operation at a time in arrival order.
// SIGUSR1 atomically replaces STATS_FILE with the cumulative counters of each disk.
// SIGUSR2 toggles the delays, and then does the same.
#define _GNU_SOURCE
#define FUSE_USE_VERSION 312
#include <dirent.h>
#include <err.h>
#include <errno.h>
#include <fuse.h>
#include <fuse_lowlevel.h>
#include <malloc.h>
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "packing.h"

// A 7,200 rpm disk: 8 ms per seek, falling to 5 ms as a queue of 16 allows reordering.
static const double IDLE_SEEK_SECONDS = 0.008, QUEUED_SEEK_SECONDS = 0.005, SYNC_SECONDS = 0.008;
static const double BYTES_PER_SECOND = 220e6;
enum { MAX_DISK_COUNT = 4096, FULL_QUEUE_DEPTH = 16 };
enum operation { READ, WRITE, SYNC };

// FUSE splits a call into sequential requests of about 1 MiB. Up to MAX_PIECE_COUNT count as one operation.
enum { MIN_PIECE_LENGTH = (1 << 20) - 8192, MAX_PIECE_COUNT = 5, RECENT_PIECE_COUNT = 8 };
static const double MAX_PIECE_GAP_SECONDS = 0.01;
struct piece { pid_t thread; ino_t inode; off_t end_offset; double end_time; int count; };

struct disk {
    char name[64];
    double busy_until, busy_seconds;
    ino_t head_inode;
    off_t head_offset;
    struct piece recent_pieces[RECENT_PIECE_COUNT];
    long piece_index, queue_depth, seek_count, operation_counts[3], byte_counts[3];
};
struct handle { int fd; ino_t inode; struct disk *disk; };

static struct disk disks[MAX_DISK_COUNT];
static int disk_count, has_delays = 1;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

#define UNUSED __attribute__((unused))
#define RELATIVE(path) ((path)[1] ? (path) + 1 : ".")
#define HANDLE(info) ((struct handle *)(info)->fh)
static long to_status(long result) { return result < 0 ? -errno : result; }

static double get_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static struct disk *find_disk(const char *path) {
    char name[64];
    snprintf(name, sizeof name, "%.*s", (int)strcspn(path + 1, "/"), path + 1);
    pthread_mutex_lock(&mutex);
    int index = 0;
    while (index < disk_count && strcmp(disks[index].name, name)) index++;
    if (index == MAX_DISK_COUNT) abort();
    if (index == disk_count) strcpy(disks[disk_count++].name, name);
    pthread_mutex_unlock(&mutex);
    return &disks[index];
}

// Returns the number of earlier pieces of the call that this request continues.
static int count_earlier_pieces(struct handle *handle, off_t offset, double now) {
    for (int index = 0; index < RECENT_PIECE_COUNT; index++) {
        struct piece *piece = &handle->disk->recent_pieces[index];
        if (piece->thread == fuse_get_context()->pid && piece->inode == handle->inode && piece->end_offset == offset &&
            now < piece->end_time + MAX_PIECE_GAP_SECONDS)
            return piece->count % MAX_PIECE_COUNT;
    }
    return 0;
}

static void wait_for_disk(struct handle *handle, enum operation operation, off_t offset, size_t length) {
    struct disk *disk = handle->disk;
    double now = get_time(), cost = operation == SYNC ? SYNC_SECONDS : length / BYTES_PER_SECOND;
    pthread_mutex_lock(&mutex);
    int earlier_count = operation == SYNC ? 0 : count_earlier_pieces(handle, offset, now);
    if (operation != SYNC && !earlier_count) {
        double queue_fill = fmin(1, (double)disk->queue_depth / FULL_QUEUE_DEPTH);
        double seek = IDLE_SEEK_SECONDS + queue_fill * (QUEUED_SEEK_SECONDS - IDLE_SEEK_SECONDS);
        double gap = labs(offset - disk->head_offset) / BYTES_PER_SECOND;
        int needs_seek = disk->head_inode != handle->inode || gap > seek;
        cost += needs_seek ? seek : gap;
        disk->seek_count += needs_seek;
        disk->head_inode = handle->inode;
        disk->head_offset = offset;
    }
    if (disk->head_inode == handle->inode && disk->head_offset == offset) disk->head_offset += length;
    disk->operation_counts[operation] += !earlier_count;
    disk->byte_counts[operation] += length;
    disk->busy_seconds += cost;
    disk->queue_depth++;
    disk->busy_until = fmax(disk->busy_until, now) + has_delays * cost;
    double deadline = earlier_count ? now + has_delays * cost : disk->busy_until;
    pthread_mutex_unlock(&mutex);
    struct timespec time = {deadline, fmod(deadline, 1) * 1e9};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
    pthread_mutex_lock(&mutex);
    disk->queue_depth--;
    // The gap starts now and not at `deadline`, so that a late wake-up of this thread is not charged as a seek.
    if (length >= MIN_PIECE_LENGTH)
        disk->recent_pieces[disk->piece_index++ % RECENT_PIECE_COUNT] =
            (struct piece){fuse_get_context()->pid, handle->inode, offset + length, get_time(), earlier_count + 1};
    pthread_mutex_unlock(&mutex);
}

// libfuse adds workers one at a time. While it does, pieces miss MAX_PIECE_GAP_SECONDS and are charged a seek.
enum { INITIAL_WORKER_COUNT = 1024 };
static _Thread_local int is_initial_worker;
static void *run_worker(void *session) {
    is_initial_worker = 1;
    fuse_session_loop(session);
    return NULL;
}
static void start_workers(void) {
    for (int index = 0; index < INITIAL_WORKER_COUNT; index++) {
        pthread_t thread;
        if (pthread_create(&thread, NULL, run_worker, fuse_get_session(fuse_get_context()->fuse))) abort();
    }
}

static int hdd_create(const char *path, mode_t mode, struct fuse_file_info *info) {
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, start_workers);
    // Packing reads and writes at offsets of its own.
    int fd = open(RELATIVE(path), (info->flags & ~(O_DIRECT | O_SYNC | O_APPEND | O_ACCMODE)) | O_RDWR, mode);
    if (fd < 0) return -errno;
    struct stat status;
    fstat(fd, &status);
    struct handle *handle = malloc(sizeof *handle);
    *handle = (struct handle){fd, status.st_ino, find_disk(path)};
    info->fh = (uint64_t)handle;
    info->direct_io = 1;
    return 0;
}
static int hdd_open(const char *path, struct fuse_file_info *info) { return hdd_create(path, 0, info); }
static int hdd_release(UNUSED const char *path, struct fuse_file_info *info) {
    close(HANDLE(info)->fd);
    free(HANDLE(info));
    return 0;
}
// Allocates the reply after the delay, so that queued reads take no memory and the reply is in the CPU's cache.
static int hdd_read_buf(UNUSED const char *path, struct fuse_bufvec **reply, size_t length, off_t offset,
                        struct fuse_file_info *info) {
    struct stat status;
    if (fstat(HANDLE(info)->fd, &status)) return -errno;
    if (offset < status.st_size) wait_for_disk(HANDLE(info), READ, offset, fmin(length, status.st_size - offset));
    char *buffer = malloc(length);
    if (!buffer || !(*reply = malloc(sizeof **reply))) err(1, "cannot allocate a reply of %zu bytes", length);
    long count = to_status(read_packed(HANDLE(info)->fd, HANDLE(info)->inode, buffer, length, offset));
    **reply = FUSE_BUFVEC_INIT(MAX(count, 0));
    (*reply)->buf[0].mem = buffer;
    return MIN(count, 0);
}
static int hdd_write(UNUSED const char *path, const char *buffer, size_t length, off_t offset,
                     struct fuse_file_info *info) {
    wait_for_disk(HANDLE(info), WRITE, offset, length);
    long count = to_status(write_packed(HANDLE(info)->fd, HANDLE(info)->inode, buffer, length, offset));
    // `buffer` is in this worker's request buffer. Long queues start up to 10,000 workers, which would keep 1 MiB each.
    size_t page_size = getpagesize(), skipped_length = -(uintptr_t)buffer % page_size;
    if (!is_initial_worker && length > skipped_length)
        madvise((char *)buffer + skipped_length, (length - skipped_length) / page_size * page_size, MADV_DONTNEED);
    return count;
}
// Charges the time of a sync only: the backing file is not synced, so this is no durability test.
static int hdd_fsync(UNUSED const char *path, UNUSED int is_data_only, struct fuse_file_info *info) {
    wait_for_disk(HANDLE(info), SYNC, 0, 0);
    return 0;
}
static int hdd_getattr(const char *path, struct stat *status, struct fuse_file_info *info) {
    return to_status(info ? fstat(HANDLE(info)->fd, status) : lstat(RELATIVE(path), status));
}
static int hdd_truncate(const char *path, off_t length, struct fuse_file_info *info) {
    if (info) return to_status(truncate_packed(HANDLE(info)->fd, HANDLE(info)->inode, length));
    struct fuse_file_info opened = {0};
    int status = hdd_open(path, &opened);
    if (status) return status;
    status = hdd_truncate(path, length, &opened);
    hdd_release(path, &opened);
    return status;
}
static int hdd_fallocate(UNUSED const char *path, int mode, off_t offset, off_t length, struct fuse_file_info *info) {
    return to_status(allocate_packed(HANDLE(info)->fd, HANDLE(info)->inode, mode, offset, length));
}
static int hdd_readdir(const char *path, void *buffer, fuse_fill_dir_t fill, UNUSED off_t offset,
                       UNUSED struct fuse_file_info *info, UNUSED enum fuse_readdir_flags flags) {
    DIR *directory = opendir(RELATIVE(path));
    if (!directory) return -errno;
    for (struct dirent *entry; (entry = readdir(directory));) fill(buffer, entry->d_name, NULL, 0, 0);
    return closedir(directory);
}
static int hdd_readlink(const char *path, char *buffer, size_t length) {
    memset(buffer, 0, length);
    return readlink(RELATIVE(path), buffer, length - 1) < 0 ? -errno : 0;
}
static int hdd_mkdir(const char *path, mode_t mode) { return to_status(mkdir(RELATIVE(path), mode)); }
static int hdd_rmdir(const char *path) { return to_status(rmdir(RELATIVE(path))); }
static int hdd_unlink(const char *path) { return to_status(unlink(RELATIVE(path))); }
static int hdd_statfs(UNUSED const char *path, struct statvfs *status) { return to_status(statvfs(".", status)); }
static int hdd_rename(const char *source, const char *target, unsigned flags) {
    return to_status(renameat2(AT_FDCWD, RELATIVE(source), AT_FDCWD, RELATIVE(target), flags));
}

// fuse_main changes to the root directory before it calls this.
static void *hdd_init(UNUSED struct fuse_conn_info *connection, UNUSED struct fuse_config *config) {
    if (chdir(fuse_get_context()->private_data)) abort();
    return NULL;
}

static sigset_t signals;
static void *handle_signals(void *stats_path) {
    char *temporary_path;
    if (asprintf(&temporary_path, "%s.tmp", (char *)stats_path) < 0) abort();
    for (int number; !sigwait(&signals, &number);) {
        pthread_mutex_lock(&mutex);
        has_delays ^= number == SIGUSR2;
        FILE *file = fopen(temporary_path, "w");
        if (!file) err(1, "cannot create %s", temporary_path);
        fputs("disk,busy_seconds,seek_count,read_count,write_count,sync_count,read_bytes,write_bytes\n", file);
        for (struct disk *disk = disks; disk < disks + disk_count; disk++) {
            long *counts = disk->operation_counts;
            fprintf(file, "%s,%f,%ld,%ld,%ld,%ld,%ld,%ld\n", disk->name, disk->busy_seconds, disk->seek_count,
                    counts[READ], counts[WRITE], counts[SYNC], disk->byte_counts[READ], disk->byte_counts[WRITE]);
        }
        if (fclose(file) || rename(temporary_path, stats_path)) err(1, "cannot write %s", (char *)stats_path);
        pthread_mutex_unlock(&mutex);
    }
    return NULL;
}

int main(int argc, char **argv) {
    if (argc != 4 || chdir(argv[1])) {
        fputs("usage: hdd BACKING_DIRECTORY MOUNT_DIRECTORY STATS_FILE (absolute paths)\n", stderr);
        return 2;
    }
    // Each read allocates a buffer of up to 1 MiB. Keep those mapped.
    mallopt(M_MMAP_THRESHOLD, 4 << 20);
    mallopt(M_TRIM_THRESHOLD, 1 << 30);
    initialize_packing();
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    sigaddset(&signals, SIGUSR1);
    sigaddset(&signals, SIGUSR2);
    pthread_sigmask(SIG_BLOCK, &signals, NULL);
    pthread_t thread;
    pthread_create(&thread, NULL, handle_signals, argv[3]);
    struct fuse_operations operations = {
        .create = hdd_create, .open = hdd_open, .release = hdd_release, .read_buf = hdd_read_buf, .write = hdd_write,
        .fsync = hdd_fsync, .getattr = hdd_getattr, .truncate = hdd_truncate, .fallocate = hdd_fallocate,
        .readdir = hdd_readdir, .readlink = hdd_readlink, .mkdir = hdd_mkdir, .rmdir = hdd_rmdir,
        .unlink = hdd_unlink, .statfs = hdd_statfs, .rename = hdd_rename, .init = hdd_init,
    };
    char *arguments[] = {argv[0], "-f", "-o", "max_threads=10000,max_idle_threads=10000", argv[2]};
    return fuse_main(5, arguments, &operations, argv[1]);
}
