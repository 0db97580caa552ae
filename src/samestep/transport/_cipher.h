/* The one form in which bytes cross a network: a record is AEGIS-128L's ciphertext, and its tag.
 *
 * A key belongs to one direction of one connection, and a record's nonce is its number there.
 * Neither that nor its length travels, so a record opens only at its own place in its own stream.
 * The functions are libsodium's. cipher.py finds them.
 */

#include <endian.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { KEY_BYTES = 16, TAG_BYTES = 32 };

typedef int encrypter(unsigned char *record, unsigned long long *record_size, const unsigned char *plain,
                      unsigned long long size, const unsigned char *extra, unsigned long long extra_size,
                      const unsigned char *unused, const unsigned char *nonce, const unsigned char *key);
typedef int decrypter(unsigned char *plain, unsigned long long *size, unsigned char *unused,
                      const unsigned char *record, unsigned long long record_size,
                      const unsigned char *extra, unsigned long long extra_size,
                      const unsigned char *nonce, const unsigned char *key);

/* It has one of the two functions. One thread uses it at a time. */
struct cipher {
    encrypter *encrypt;
    decrypter *decrypt;
    uint64_t records, most_records;
    unsigned char key[KEY_BYTES];
};

/* From now on it neither seals nor opens anything. */
static inline void wipe(struct cipher *cipher) { explicit_bzero(cipher, sizeof *cipher); }

/* Writes `size + TAG_BYTES` bytes. `record` may be `plain`. Returns false if the key is used up. */
static inline bool seal_record(struct cipher *cipher, void *record, const void *plain, size_t size) {
    if (!cipher->encrypt || cipher->records >= cipher->most_records) return false;
    uint64_t nonce[2] = {htole64(cipher->records++)};
    return !cipher->encrypt(record, NULL, plain, size, NULL, 0, NULL, (unsigned char *)nonce, cipher->key);
}

/* Writes `size` bytes, which count only if it returns true. One bad record ends the stream. */
static inline bool open_record(struct cipher *cipher, void *plain, const void *record, size_t size) {
    if (!cipher->decrypt || cipher->records >= cipher->most_records) return false;
    uint64_t nonce[2] = {htole64(cipher->records++)};
    bool sound = !cipher->decrypt(plain, NULL, NULL, record, size + TAG_BYTES, NULL, 0,
                                  (unsigned char *)nonce, cipher->key);
    if (!sound) wipe(cipher);
    return sound;
}

static inline void skip_record(struct cipher *cipher) { cipher->records++; }

static inline int as_cipher(PyObject *capsule, void *cipher) {
    return (*(void **)cipher = PyCapsule_GetPointer(capsule, "cipher")) != NULL;
}

/* A cipher is moved and never copied, since two copies would use one nonce twice. */
static inline struct cipher take_cipher(struct cipher *cipher) {
    struct cipher taken = *cipher;
    wipe(cipher);
    return taken;
}
