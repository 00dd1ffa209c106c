/* A Tidewatch gauge for firmware in C. Link with libtidewatch_firmware_c.a, which uses no heap.
 * No pointer may be null, and a gauge must be used by one thread at a time. gauge.c is a whole example. */
#ifndef TIDEWATCH_H
#define TIDEWATCH_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define TW_ENTRY_BYTES_MAX 182
#define TW_REQUEST_BYTES_MAX 1152

/* value * 10^exponent, in the unit of its kind. Kind 1 is the level in metres. */
typedef struct {
    uint8_t kind;
    int8_t exponent;
    int32_t value;
} tw_measurement;

/* Where the gauge keeps its entries, and with them its number, across a power cut. */
typedef struct {
    void *context;
    /* The number of the last entry that was appended, or 0. It must never go back. */
    uint64_t (*last)(void *context);
    /* Stores entry number last + 1. Returns true, and advances last, only once it would survive a power cut. */
    bool (*append)(void *context, const uint8_t *entry, size_t length);
    /* Copies out an entry. False if it is damaged: the gauge then signs a gap in its place. */
    bool (*read)(void *context, uint64_t number, uint8_t entry[TW_ENTRY_BYTES_MAX]);
    /* The number up to which entries have been released, or 0. If a power cut sets it back, they are sent again. */
    uint64_t (*released)(void *context);
    /* Entries up to this number are needed no longer. */
    void (*release)(void *context, uint64_t number);
} tw_spool;

typedef struct {
    uint8_t network[32];
    uint32_t epoch;
    /* Every node's key from tw_expand_key, in the roster's order. They must outlive the gauge, and can stay in flash. */
    const uint8_t (*vote_keys)[192];
    size_t vote_key_count;
    uint32_t sensor;
    uint8_t secret[32];
    /* How many nodes' addresses the firmware knows. The gauge names them from 0, and starts with 0. */
    uint16_t address_count;
    /* New at each start. */
    uint64_t seed;
} tw_config;

typedef struct {
    uint64_t opaque[56];
} tw_gauge;

/* Expands a roster's vote_key. Do this once, when the gauge is fitted. False if it is not a key. */
bool tw_expand_key(const uint8_t key[96], uint8_t expanded[192]);

void tw_init(tw_gauge *gauge, const tw_config *config, const tw_spool *spool);

/* Signs and stores a reading of 1 to 16 measurements. Returns its number, or 0 if it was not recorded. */
uint64_t tw_record(tw_gauge *gauge, uint64_t unix_ms, const tw_measurement *measurements, size_t count);

/* Call this after tw_record and tw_receive, and at tw_deadline. now_ms is from any clock that does not go back.
 * If a request is due, writes it and which address it is for, and returns its length. Otherwise returns 0. */
size_t tw_poll(tw_gauge *gauge, uint64_t now_ms, uint8_t datagram[TW_REQUEST_BYTES_MAX], uint16_t *address);

/* When to poll next if nothing else happens. UINT64_MAX once all is saved. */
uint64_t tw_deadline(const tw_gauge *gauge);

/* Takes a datagram from one of the addresses. Returns n if it proves that the entries up to number n are saved,
 * -n if it proves that the log holds something else for number n, and otherwise 0. */
int64_t tw_receive(tw_gauge *gauge, uint64_t now_ms, uint16_t address, const uint8_t *datagram, size_t length);

#endif
