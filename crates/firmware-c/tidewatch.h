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
    /* How many nodes' addresses the firmware knows. The gauge names them from 0, and tries them in that order.
     * So give each gauge its nearest node, and then others at random. */
    uint16_t address_count;
    /* How long an answer may take: the link's longest usual round trip, and 40 ms for the node. */
    uint32_t answer_wait_ms;
    /* How long a reading may go before its receipt is asked for. It is sent at once all the same. */
    uint32_t receipt_interval_ms;
    /* The first message ID. It should be new at each start. */
    uint16_t first_id;
} tw_config;

typedef struct {
    uint64_t opaque[368];
} tw_gauge;

/* Each number is settled once and in order, by one of the three kinds after TW_NOTHING. */
enum {
    TW_NOTHING,
    /* The log holds this very reading. */
    TW_SAVED,
    /* The log holds something else for this number, so the reading is not saved and cannot be. */
    TW_TAKEN,
    /* The spool has lost this reading. The log holds a gap for it, unless it got through before. */
    TW_LOST,
    /* The node says that it will never take the entries, or its receipt does not verify. The gauge turns to the next.
     * One node can cause these at will, but if all do, the gauge was fitted wrongly. */
    TW_REJECTED,
    TW_FALSE_RECEIPT,
};

typedef struct {
    uint8_t kind;
    uint64_t number;
    /* With TW_SAVED, so many readings just before it have no receipt of their own. The log holds an entry with this gauge's
     * signature for each, and the gauge has signed no other. So they are saved too, unless another device has the key
     * or the spool's last number has gone back. */
    uint64_t covered;
} tw_news;

/* Expands a roster's vote_key. Do this once, when the gauge is fitted. False if it is not a key. */
bool tw_expand_key(const uint8_t key[96], uint8_t expanded[192]);

void tw_init(tw_gauge *gauge, const tw_config *config, const tw_spool *spool);

/* Signs and stores a reading of 1 to 16 measurements. Returns its number, or 0 if it was not recorded. */
uint64_t tw_record(tw_gauge *gauge, uint64_t unix_ms, const tw_measurement *measurements, size_t count);

/* Call this after tw_record and tw_receive, and at tw_deadline, until it returns 0. now_ms is from any clock that does not go back.
 * If a request is due, writes it and which address it is for, and returns its length. Otherwise returns 0. */
size_t tw_poll(tw_gauge *gauge, uint64_t now_ms, uint8_t datagram[TW_REQUEST_BYTES_MAX], uint16_t *address);

/* When to poll next if nothing else happens. UINT64_MAX once all is settled. */
uint64_t tw_deadline(const tw_gauge *gauge);

/* Takes a datagram from one of the addresses, and says what it showed. */
tw_news tw_receive(tw_gauge *gauge, uint64_t now_ms, uint16_t address, const uint8_t *datagram, size_t length);

/* Call this after tw_receive until it returns 0. Returns the number of the next reading that is saved, if its own receipt
 * came before its turn. */
uint64_t tw_next_saved(tw_gauge *gauge, uint64_t now_ms);

#endif
