// Lossless compression of the backing files of hdd.c, so that the data of 600 nodes fits in memory.
//
// The load generator repeats one table of 4 KiB, XORed with a word per block. Coding is linear, so in every fragment
// word[i] ^ word[i - 1] ^ word[i - 512] ^ word[i - 513] is zero except at the boundaries of blocks and records.
// An extent in which at most half of these residuals are nonzero is stored as those, followed by a hole.
// Any other data is stored as it is. The functions behave like the system calls that they replace.
#include <pthread.h>
#include <stdint.h>
#include <sys/param.h>
#include <sys/random.h>

enum { EXTENT_LENGTH = 256 << 10, EXTENT_WORD_COUNT = EXTENT_LENGTH / 8, PERIOD_WORD_COUNT = 512, FILE_LOCK_COUNT = 4096 };

struct packed_extent {
    struct packed_header { uint64_t marker[2], residual_count; } header;
    uint64_t bitmap[EXTENT_WORD_COUNT / 64];
    uint64_t residuals[EXTENT_WORD_COUNT / 2];
};
// `words` follows one period of zeros, which predicts its first period.
struct extent_buffer { uint64_t zeros[PERIOD_WORD_COUNT], words[EXTENT_WORD_COUNT]; struct packed_extent packed; };

// Random, so that no stored data starts with it.
static uint64_t packed_marker[2];
static pthread_rwlock_t file_locks[FILE_LOCK_COUNT];

static void initialize_packing(void) {
    if (getrandom(packed_marker, sizeof packed_marker, 0) != sizeof packed_marker) err(1, "getrandom");
    for (int index = 0; index < FILE_LOCK_COUNT; index++) pthread_rwlock_init(&file_locks[index], NULL);
}

static struct extent_buffer *allocate_extent_buffer(void) {
    struct extent_buffer *buffer = malloc(sizeof *buffer);
    if (!buffer) err(1, "cannot allocate an extent buffer");
    memset(buffer->zeros, 0, sizeof buffer->zeros);
    return buffer;
}

static size_t get_packed_length(const struct packed_extent *packed) {
    return offsetof(struct packed_extent, residuals) + 8 * packed->header.residual_count;
}

// Returns whether the extent at `start` is packed. If so, decodes at least its first `length` bytes into `buffer`.
static int decode_extent(int fd, off_t start, size_t length, struct extent_buffer *buffer) {
    struct packed_extent *packed = &buffer->packed;
    if (pread(fd, packed, sizeof packed->header, start) != sizeof packed->header ||
        memcmp(packed->header.marker, packed_marker, sizeof packed_marker))
        return 0;
    if (pread(fd, packed, get_packed_length(packed), start) < 0) err(1, "cannot read a backing file");
    uint64_t *residual = packed->residuals, difference = 0;
    for (size_t group = 0; group * 64 * 8 < length; group++) {
        uint64_t bits = packed->bitmap[group], *words = buffer->words + 64 * group;
        const uint64_t *earlier_words = (uint64_t *)buffer + 64 * group;
        if (!bits) {
            for (int index = 0; index < 64; index++) words[index] = earlier_words[index] ^ difference;
            continue;
        }
        for (int index = 0; index < 64; index++) {
            if (bits >> index & 1) difference ^= *residual++;
            words[index] = earlier_words[index] ^ difference;
        }
    }
    return 1;
}

static void pack_extent(int fd, off_t start, struct extent_buffer *buffer) {
    if (pread(fd, buffer->words, EXTENT_LENGTH, start) != EXTENT_LENGTH) err(1, "cannot read a backing file");
    struct packed_extent *packed = &buffer->packed;
    memset(packed->bitmap, 0, sizeof packed->bitmap);
    uint64_t count = 0, previous_difference = 0;
    for (int index = 0; index < EXTENT_WORD_COUNT; index++) {
        uint64_t difference = buffer->words[index] ^ ((uint64_t *)buffer)[index];
        if (difference == previous_difference) continue;
        if (count == EXTENT_WORD_COUNT / 2) return;
        packed->bitmap[index / 64] |= 1ULL << index % 64;
        packed->residuals[count++] = difference ^ previous_difference;
        previous_difference = difference;
    }
    packed->header = (struct packed_header){{packed_marker[0], packed_marker[1]}, count};
    ssize_t length = get_packed_length(packed);
    if (pwrite(fd, packed, length, start) != length ||
        fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start + length, EXTENT_LENGTH - length))
        err(1, "cannot pack a backing file");
}

// Locks the file for a change from `offset` to `end`, and unpacks the extents that the change covers only in part.
static struct extent_buffer *begin_change(int fd, ino_t inode, off_t offset, off_t end) {
    struct extent_buffer *buffer = allocate_extent_buffer();
    pthread_rwlock_wrlock(&file_locks[inode % FILE_LOCK_COUNT]);
    off_t boundaries[] = {offset, end};
    for (int index = 0; index < 2; index++) {
        off_t start = boundaries[index] / EXTENT_LENGTH * EXTENT_LENGTH;
        if (start != boundaries[index] && decode_extent(fd, start, EXTENT_LENGTH, buffer) &&
            pwrite(fd, buffer->words, EXTENT_LENGTH, start) != EXTENT_LENGTH)
            err(1, "cannot unpack a backing file");
    }
    return buffer;
}

// Returns `result`, and preserves errno.
static ssize_t end_access(ino_t inode, struct extent_buffer *buffer, ssize_t result) {
    pthread_rwlock_unlock(&file_locks[inode % FILE_LOCK_COUNT]);
    free(buffer);
    return result;
}

static ssize_t read_packed(int fd, ino_t inode, char *bytes, size_t length, off_t offset) {
    struct extent_buffer *buffer = allocate_extent_buffer();
    pthread_rwlock_rdlock(&file_locks[inode % FILE_LOCK_COUNT]);
    size_t read_length = 0;
    while (read_length < length) {
        off_t position = offset + read_length, skipped_length = position % EXTENT_LENGTH;
        ssize_t count = MIN((off_t)(length - read_length), EXTENT_LENGTH - skipped_length);
        if (decode_extent(fd, position - skipped_length, skipped_length + count, buffer))
            memcpy(bytes + read_length, (char *)buffer->words + skipped_length, count);
        else if ((count = pread(fd, bytes + read_length, count, position)) <= 0)
            return end_access(inode, buffer, count ? count : (ssize_t)read_length);
        read_length += count;
    }
    return end_access(inode, buffer, read_length);
}

// Packs each extent whose last byte it writes.
static ssize_t write_packed(int fd, ino_t inode, const char *bytes, size_t length, off_t offset) {
    struct extent_buffer *buffer = begin_change(fd, inode, offset, offset + length);
    ssize_t count = pwrite(fd, bytes, length, offset);
    for (off_t start = offset - offset % EXTENT_LENGTH; start + EXTENT_LENGTH <= offset + count; start += EXTENT_LENGTH)
        pack_extent(fd, start, buffer);
    return end_access(inode, buffer, count);
}

static int truncate_packed(int fd, ino_t inode, off_t length) {
    struct extent_buffer *buffer = begin_change(fd, inode, length, length);
    return end_access(inode, buffer, ftruncate(fd, length));
}

static int allocate_packed(int fd, ino_t inode, int mode, off_t offset, off_t length) {
    struct extent_buffer *buffer = begin_change(fd, inode, offset, offset + length);
    return end_access(inode, buffer, fallocate(fd, mode, offset, length));
}
