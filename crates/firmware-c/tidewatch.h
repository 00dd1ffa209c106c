/* A Tidewatch gauge for firmware in C. Link with libtidewatch_firmware_c.a, which uses no heap.
 * No pointer may be null, and a gauge must be used by one thread at a time. gauge.c is a whole example. */
#ifndef TIDEWATCH_H
#define TIDEWATCH_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define TW_ENTRY_BYTES_MAX 182
#define TW_REQUEST_BYTES_MAX 1152
#define TW_BOOKMARK_BYTES 40

/* value * 10^exponent, in the unit of its kind. Kind 1 is the level in metres. */
typedef struct {
    uint8_t kind;
    int8_t exponent;
    int32_t value;
} tw_measurement;

/* Where the gauge keeps its entries, and with them its number, across a power cut.
 * Its places count from 1. An entry's number is its place, unless the gauge has had to skip numbers that were taken. */
typedef struct {
    void *context;
    /* The place of the last entry that was appended, or 0. It should never go back. */
    uint64_t (*last)(void *context);
    /* Stores an entry at last + 1. Returns true, and advances last, only once it would survive a power cut.
     * Store `released` in the same record: whenever the entry survives, released() must be at least that. It is one more
     * than at present if the entry is a new copy of the oldest. Keep one place free for those. */
    bool (*append)(void *context, const uint8_t *entry, size_t length, uint64_t released);
    /* Copies out an entry that is not released, or the last one. False if it is damaged: the gauge then signs a gap for it. */
    bool (*read)(void *context, uint64_t place, uint8_t entry[TW_ENTRY_BYTES_MAX]);
    /* The place up to which entries have been released, or 0. If a power cut sets it back, they are sent again. */
    uint64_t (*released)(void *context);
    /* Entries up to this place are needed no longer, except that the last one keeps the gauge's number. */
    void (*release)(void *context, uint64_t place);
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
    /* How long a reading may go before its receipt is asked for. It is sent at once all the same.
     * One proof, and so two pairings, then settles all the readings of an interval. */
    uint32_t receipt_interval_ms;
    /* The first message ID. It should be new at each start. */
    uint16_t first_id;
    /* What the link carries in its slower direction. Under 3,000, as when this is left at 0, a late reading is not taken to
     * further nodes, since their receipts would only queue behind each other. */
    uint32_t bytes_per_s;
} tw_config;

typedef struct {
    uint64_t opaque[770];
} tw_gauge;

/* Each number is settled once and in order, by one of the three kinds after TW_NOTHING. */
enum {
    TW_NOTHING,
    /* The log holds this very reading. */
    TW_SAVED,
    /* The log holds something else for this number, as after a lost spool. The reading has been signed again, and is settled later. */
    TW_TAKEN,
    /* The spool has lost this reading. The log holds a gap for it, unless it got through before. */
    TW_LOST,
    /* The node says that it will never take the entries, or its receipt does not verify. The gauge turns to the next.
     * One node can cause these at will, but if all do, the gauge was fitted wrongly or has yet to follow a change of nodes. */
    TW_REJECTED,
    TW_FALSE_RECEIPT,
};

typedef struct {
    uint8_t kind;
    uint64_t number;
    /* With TW_TAKEN, the number that the reading has now. */
    uint64_t new_number;
} tw_news;

/* Expands a roster's vote_key. Do this once, when the gauge is fitted. False if it is not a key. */
bool tw_expand_key(const uint8_t key[96], uint8_t expanded[192]);

void tw_init(tw_gauge *gauge, const tw_config *config, const tw_spool *spool);

/* What a gauge needs of a roster, beside its nodes' keys, to check the change that ends it. */
typedef struct {
    uint32_t epoch, seated_in;
    uint8_t authority[32];
} tw_edition;

/* Flash with room for two sets of the nodes' keys. */
typedef struct {
    void *context;
    /* The edition that was committed last, or the first. The config's vote_keys must be that edition's. */
    tw_edition edition;
    /* Writes one of the next roster's keys beside the present ones. They come in order, and may begin again at 0. False if there is no room. */
    bool (*stage)(void *context, size_t node, const uint8_t key[192]);
    /* Puts an edition in force with so many staged keys, or with the present ones if that is 0. Returns where those keys are, or
     * NULL if it failed. A power cut must leave the old edition and its keys, or the new one and its keys. */
    const void *(*commit)(void *context, const tw_edition *edition, size_t staged);
} tw_key_store;

/* The edition of a valley's first roster, from its authority. If that has no holders, its nodes alone vouch for the first change. */
tw_edition tw_first_edition(uint8_t threshold, const uint8_t (*holder_keys)[96], size_t count);

/* As tw_init, for a gauge that follows changes of the valley's nodes by itself. */
void tw_init_following(tw_gauge *gauge, const tw_config *config, const tw_spool *spool, const tw_key_store *keys);

/* Signs and stores a reading of 1 to 16 measurements. Returns its number, or 0 if it was not recorded. */
uint64_t tw_record(tw_gauge *gauge, uint64_t unix_ms, const tw_measurement *measurements, size_t count);

/* Call this after tw_record and tw_receive, and at tw_deadline, until it returns 0. now_ms is from any clock that does not go back.
 * If a request is due, writes it and which address it is for, and returns its length. Otherwise returns 0. */
size_t tw_poll(tw_gauge *gauge, uint64_t now_ms, uint8_t datagram[TW_REQUEST_BYTES_MAX], uint16_t *address);

/* When to poll next if nothing else happens. UINT64_MAX once all is settled. */
uint64_t tw_deadline(const tw_gauge *gauge);

/* Takes a datagram from one of the addresses, and says what it showed. */
tw_news tw_receive(tw_gauge *gauge, uint64_t now_ms, uint16_t address, const uint8_t *datagram, size_t length);

/* Call this after tw_receive until it gives TW_NOTHING. Settles the next reading, if it is proved already. */
tw_news tw_next_settled(tw_gauge *gauge, uint64_t now_ms);

/* Optional. Store a bookmark once readings are settled, and hand it to tw_resume after the next tw_init. One proof then settles
 * the readings that waited at the restart. It needs no sync and no checksum: if it is wrong, each of those takes its own receipt. */
void tw_bookmark(const tw_gauge *gauge, uint8_t bookmark[TW_BOOKMARK_BYTES]);
void tw_resume(tw_gauge *gauge, const uint8_t bookmark[TW_BOOKMARK_BYTES]);

/* Optional. With a receipt interval, each reading also goes to as many further nodes as may lie, at 130 bytes or more each. This
 * lowers that number. One more liar than `copies`, in a row of the list, can then hold readings back for a whole interval. */
void tw_limit_copies(tw_gauge *gauge, uint8_t copies);

#endif
