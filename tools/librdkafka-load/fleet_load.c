/* The fleet load of `gangway load --fleet` with default librdkafka producers. It writes the same send record. */
#define _GNU_SOURCE
#include <getopt.h>
#include <inttypes.h>
#include <librdkafka/rdkafka.h>
#include <math.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum {
  GROUP_SIZE = 10, IDLE_INDEX = 9, RESTARTING_INDEX = 4, MIN_RATE = 5, MAX_RATE = 500,
  BURST_MS = 1000, MEAN_IDLE_MS = 20000, MEAN_RUN_MS = 20000, MEAN_STOP_MS = 10000, STARTUP_MS = 1000,
  DISORDER_MS = 20, DUPLICATE_DELAY_MS = 30000, LATE_AFTER_MS = 50, MIN_PAUSE_MS = 10, POLL_INTERVAL_MS = 100,
  METADATA_TIMEOUT_MS = 60000, MAX_PARTITIONS = 4096, MAX_PROPERTIES = 32, MAX_VALUE_BYTES = 64, ID_BYTES = 16,
  FIRST_REDIRECTED_VERSION = 0x02050000
};

static const char USAGE[] =
    "usage: run --bootstrap-servers HOST:PORT,... [--topic NAME] [--producers N] [--rate TOTAL_PER_SECOND]\n"
    "           [--duration-s SECONDS] [--keyed] [--send-record FILE] [--stop-file FILE] [-X NAME=VALUE]...\n";

typedef struct {
  uint8_t id[ID_BYTES];
  int64_t card_id, merchant_id, amount_cents, event_time_ms;
} event_t;

/* The context of one delivery report. */
typedef struct {
  event_t event;
  bool is_copy;
  int64_t ready_time_ms, idle_since_ms, active_since_ms;
} send_t;

/* One application. Only its own thread uses it, delivery reports included. */
typedef struct {
  int index;
  pthread_t thread;
  unsigned short random_state[3];
  rd_kafka_t *client;
  int64_t last_send_ms;
  int64_t blocked_ms; /* For how long the client has blocked the thread since it was last on schedule. */
  int64_t first_acknowledgements_ms[MAX_PARTITIONS];
} producer_t;

static struct {
  const char *bootstrap_servers, *topic, *send_record_path, *stop_path;
  char *properties[MAX_PROPERTIES];
  int property_count, producer_count;
  double total_rate;
  int64_t duration_ms;
  bool is_keyed;
} options = {.topic = "authorizations", .send_record_path = "/dev/null", .producer_count = 200, .duration_ms = 60000};

static FILE *send_record;
static double rate_factor = 1;
static int64_t load_start_ms;
static atomic_bool is_stopped;
static atomic_int running_count;
static atomic_long acknowledged_count, failed_count, handed_over_late_count;

static void exit_with_error(int exit_code, const char *subject, const char *cause) {
  fprintf(stderr, "%s: %s\n", subject, cause);
  exit(exit_code);
}

static void *allocate_zeroed(size_t count, size_t size) {
  void *memory = calloc(count, size);
  if (!memory) exit_with_error(1, "calloc", "out of memory");
  return memory;
}

static int64_t get_time_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * 1000LL + now.tv_nsec / 1000000;
}

static int64_t get_minimum(int64_t first, int64_t second) { return first < second ? first : second; }
static int64_t get_maximum(int64_t first, int64_t second) { return first > second ? first : second; }
static double draw_uniform(producer_t *producer) { return erand48(producer->random_state); }
static int64_t draw_around(producer_t *producer, int64_t mean_ms) { return mean_ms * (0.5 + draw_uniform(producer)); }

static int64_t draw_zipf_rank(producer_t *producer, double rank_count, double exponent) {
  double power = 1 - exponent, lower_integral = pow(0.5, power);
  double integral_range = pow(rank_count + 0.5, power) - lower_integral;
  return llround(pow(lower_integral + draw_uniform(producer) * integral_range, 1 / power));
}

static double compute_base_rate(int index) {
  return MIN_RATE * pow((double)MAX_RATE / MIN_RATE, index / fmax(options.producer_count - 1, 1));
}

static event_t create_event(producer_t *producer, int64_t send_time_ms) {
  event_t event = {
      .card_id = draw_zipf_rank(producer, 40e6, 0.6),
      .merchant_id = draw_uniform(producer) < 0.2 ? 0 : draw_zipf_rank(producer, 1e6, 0.9),
      .amount_cents = 1 + 20000 * draw_uniform(producer),
      .event_time_ms = send_time_ms - (int64_t)((DISORDER_MS + 1) * draw_uniform(producer))};
  if (getentropy(event.id, ID_BYTES) != 0) exit_with_error(1, "getentropy", "failed");
  return event;
}

/* Encodes examples/authorization.avsc and returns the length. No field is negative. */
static size_t encode_event(const event_t *event, uint8_t *value) {
  int64_t fields[] = {event->card_id, event->merchant_id, event->amount_cents, event->event_time_ms};
  size_t length = ID_BYTES;
  memcpy(value, event->id, ID_BYTES);
  for (size_t index = 0; index < sizeof fields / sizeof *fields; index++) {
    uint64_t bits = (uint64_t)fields[index] << 1;
    for (; bits >= 0x80; bits >>= 7) value[length++] = bits | 0x80;
    value[length++] = bits;
  }
  return length;
}

static void write_send(producer_t *producer, const rd_kafka_message_t *message, const send_t *send) {
  int64_t append_time_ms = rd_kafka_message_timestamp(message, NULL);
  int64_t *first_ms = &producer->first_acknowledgements_ms[message->partition % MAX_PARTITIONS];
  if (*first_ms < send->active_since_ms) *first_ms = get_time_ms();
  if (append_time_ms - send->event.event_time_ms <= LATE_AFTER_MS) return;
  char id[2 * ID_BYTES + 5], *end = id;
  for (int index = 0; index < ID_BYTES; index++) {
    end += sprintf(end, index >= 4 && index <= 10 && index % 2 == 0 ? "-%02x" : "%02x", send->event.id[index]);
  }
  fprintf(send_record, "send,%d,%" PRId64 ",%d,%s,%d,%" PRId64 ",%" PRId64 ",%" PRId64 ",%" PRId64 ",%" PRId64 ",%d\n",
          message->partition, message->offset, producer->index, id, send->is_copy, send->event.event_time_ms,
          send->ready_time_ms, append_time_ms, send->idle_since_ms, send->active_since_ms,
          send->ready_time_ms <= *first_ms);
}

static void record_failure(rd_kafka_resp_err_t error) {
  if (failed_count++ == 0) fprintf(stderr, "first failed send: %s\n", rd_kafka_err2str(error));
}

static void handle_delivery(rd_kafka_t *client, const rd_kafka_message_t *message, void *producer) {
  (void)client;
  if (message->err) {
    record_failure(message->err);
  } else {
    acknowledged_count++;
    write_send(producer, message, message->_private);
  }
  free(message->_private);
}

static void set_property(rd_kafka_conf_t *config, const char *name, const char *value) {
  char error[256];
  if (rd_kafka_conf_set(config, name, value, error, sizeof error) != RD_KAFKA_CONF_OK) exit_with_error(2, name, error);
}

/* Returns the result of the first metadata request. */
static rd_kafka_resp_err_t start_client(producer_t *producer) {
  char error[256];
  rd_kafka_conf_t *config = rd_kafka_conf_new();
  set_property(config, "bootstrap.servers", options.bootstrap_servers);
  set_property(config, "log_level", "2");
  for (int index = 0; index < options.property_count; index++) {
    const char *name = options.properties[index];
    set_property(config, name, name + strlen(name) + 1);
  }
  rd_kafka_conf_set_dr_msg_cb(config, handle_delivery);
  rd_kafka_conf_set_opaque(config, producer);
  producer->client = rd_kafka_new(RD_KAFKA_PRODUCER, config, error, sizeof error);
  if (!producer->client) exit_with_error(1, "rd_kafka_new", error);
  rd_kafka_topic_t *topic = rd_kafka_topic_new(producer->client, options.topic, NULL);
  const struct rd_kafka_metadata *metadata;
  int64_t call_ms = get_time_ms();
  rd_kafka_resp_err_t result = rd_kafka_metadata(producer->client, 0, topic, &metadata, METADATA_TIMEOUT_MS);
  producer->blocked_ms += get_time_ms() - call_ms;
  if (!result) rd_kafka_metadata_destroy(metadata);
  rd_kafka_topic_destroy(topic);
  return result;
}

static void close_client(producer_t *producer) {
  if (!producer->client) return;
  rd_kafka_flush(producer->client, -1);
  rd_kafka_destroy(producer->client);
  producer->client = NULL;
}

/* Serves delivery reports meanwhile. Returns false if the load was stopped first. */
static bool wait_until(producer_t *producer, int64_t time_ms) {
  for (int64_t remaining_ms; !is_stopped && (remaining_ms = time_ms - get_time_ms()) > 0;) {
    int timeout_ms = get_minimum(remaining_ms, POLL_INTERVAL_MS);
    producer->blocked_ms = 0;
    if (producer->client) rd_kafka_poll(producer->client, timeout_ms);
    else usleep(timeout_ms * 1000);
  }
  return !is_stopped;
}

static void send_event(producer_t *producer, send_t *send) {
  uint8_t value[MAX_VALUE_BYTES];
  char key[24];
  size_t value_length = encode_event(&send->event, value), key_length = sprintf(key, "%" PRId64, send->event.card_id);
  rd_kafka_resp_err_t error;
  while ((error = rd_kafka_producev(
              producer->client, RD_KAFKA_V_TOPIC(options.topic), RD_KAFKA_V_MSGFLAGS(RD_KAFKA_MSG_F_COPY),
              RD_KAFKA_V_KEY(options.is_keyed ? key : NULL, options.is_keyed ? key_length : 0),
              RD_KAFKA_V_VALUE(value, value_length), RD_KAFKA_V_OPAQUE(send), RD_KAFKA_V_END)) ==
         RD_KAFKA_RESP_ERR__QUEUE_FULL) {
    int64_t call_ms = get_time_ms();
    rd_kafka_poll(producer->client, POLL_INTERVAL_MS);
    producer->blocked_ms += get_time_ms() - call_ms;
  }
  if (error) {
    record_failure(error);
    free(send);
  }
}

/* Sends each event at a random time within its interval. 1% are copies of an event of the last 30 s. */
static void send_period(producer_t *producer, int64_t start_ms, int64_t end_ms, double rate) {
  int64_t idle_since_ms = producer->last_send_ms, original_count = 0;
  int64_t history_capacity = 1 + rate * DUPLICATE_DELAY_MS / 1000;
  event_t *history = allocate_zeroed(history_capacity, sizeof *history);
  for (int64_t sequence = 0;; sequence++) {
    int64_t send_time_ms = start_ms + (int64_t)((sequence + draw_uniform(producer)) * 1000 / rate);
    if (send_time_ms >= end_ms || !wait_until(producer, send_time_ms)) break;
    producer->last_send_ms = get_time_ms();
    send_t *send = allocate_zeroed(1, sizeof *send);
    send->is_copy = original_count > 0 && draw_uniform(producer) < 0.01;
    send->ready_time_ms = get_maximum(send_time_ms, producer->last_send_ms - producer->blocked_ms);
    send->idle_since_ms = idle_since_ms;
    send->active_since_ms = start_ms;
    if (send->is_copy) {
      send->event = history[(int64_t)(draw_uniform(producer) * get_minimum(original_count, history_capacity))];
    } else {
      send->event = history[original_count++ % history_capacity] = create_event(producer, send_time_ms);
      handed_over_late_count += send->ready_time_ms - send->event.event_time_ms > LATE_AFTER_MS;
    }
    send_event(producer, send);
  }
  free(history);
}

static void *run_producer(void *argument) {
  producer_t *producer = argument;
  bool is_idle = producer->index % GROUP_SIZE == IDLE_INDEX, restarts = producer->index % GROUP_SIZE == RESTARTING_INDEX;
  double rate = is_idle ? MIN_RATE : rate_factor * compute_base_rate(producer->index);
  int64_t load_end_ms = load_start_ms + options.duration_ms;
  int64_t start_ms = load_start_ms + (restarts ? (int64_t)(MEAN_STOP_MS * draw_uniform(producer)) : 0);
  while (start_ms < load_end_ms && wait_until(producer, start_ms - STARTUP_MS)) {
    /* If the metadata request times out, the client queues the records and retries it. */
    if (!producer->client) start_client(producer);
    int64_t duration_ms = is_idle ? BURST_MS : restarts ? draw_around(producer, MEAN_RUN_MS) : options.duration_ms;
    send_period(producer, start_ms, get_minimum(start_ms + duration_ms, load_end_ms), rate);
    if (restarts) close_client(producer);
    start_ms += duration_ms + draw_around(producer, is_idle ? MEAN_IDLE_MS : MEAN_STOP_MS);
    start_ms = get_maximum(start_ms, get_time_ms() + STARTUP_MS);
  }
  wait_until(producer, load_end_ms);
  close_client(producer);
  running_count--;
  return NULL;
}

static double parse_positive(const char *option_name, const char *text) {
  char *end;
  double value = strtod(text, &end);
  if (*end || !(value >= 1 && value <= 1e7)) exit_with_error(2, option_name, "must be a number from 1 to 10000000");
  return value;
}

static void parse_options(int argument_count, char **arguments) {
  static const struct option LONG_OPTIONS[] = {
      {"bootstrap-servers", 1, 0, 'b'}, {"topic", 1, 0, 't'}, {"producers", 1, 0, 'p'},   {"rate", 1, 0, 'r'},
      {"duration-s", 1, 0, 'd'},        {"keyed", 0, 0, 'k'}, {"send-record", 1, 0, 's'}, {"stop-file", 1, 0, 'f'},
      {"help", 0, 0, 'h'},              {0}};
  for (int option; (option = getopt_long(argument_count, arguments, "X:", LONG_OPTIONS, NULL)) != -1;) {
    switch (option) {
      case 'b': options.bootstrap_servers = optarg; break;
      case 't': options.topic = optarg; break;
      case 'p': options.producer_count = parse_positive("--producers", optarg); break;
      case 'r': options.total_rate = parse_positive("--rate", optarg); break;
      case 'd': options.duration_ms = 1000 * parse_positive("--duration-s", optarg); break;
      case 'k': options.is_keyed = true; break;
      case 's': options.send_record_path = optarg; break;
      case 'f': options.stop_path = optarg; break;
      case 'X':
        if (!strchr(optarg, '=') || options.property_count == MAX_PROPERTIES) {
          exit_with_error(2, optarg, "-X takes at most 32 properties of the form NAME=VALUE");
        }
        *strchr(optarg, '=') = '\0';
        options.properties[options.property_count++] = optarg;
        break;
      default: fputs(USAGE, stderr); exit(option == 'h' ? 0 : 2);
    }
  }
  if (!options.bootstrap_servers) exit_with_error(2, "--bootstrap-servers", "is required");
}

/* Records the pauses of this process and watches the stop file, until every producer has ended. */
static void monitor_load(void) {
  for (int64_t previous_ms = get_time_ms(); running_count > 0;) {
    usleep(2000);
    int64_t now_ms = get_time_ms();
    if (now_ms - previous_ms >= MIN_PAUSE_MS) fprintf(send_record, "pause,%" PRId64 ",%" PRId64 "\n", previous_ms, now_ms);
    if (options.stop_path && access(options.stop_path, F_OK) == 0) is_stopped = true;
    previous_ms = now_ms;
  }
}

int main(int argument_count, char **arguments) {
  parse_options(argument_count, arguments);
  send_record = fopen(options.send_record_path, "w");
  if (!send_record) exit_with_error(1, options.send_record_path, "cannot be created");
  fprintf(send_record, "producers,%d\n", options.producer_count);
  if (rd_kafka_version() >= FIRST_REDIRECTED_VERSION) fputs("follows_redirects\n", send_record);
  producer_t *producers = allocate_zeroed(options.producer_count, sizeof *producers);
  double base_rate_sum = 0;
  for (int index = 0; index < options.producer_count; index++) {
    producer_t *producer = &producers[index];
    producer->index = index;
    if (getentropy(producer->random_state, sizeof producer->random_state) != 0) exit_with_error(1, "getentropy", "failed");
    rd_kafka_resp_err_t error = start_client(producer);
    if (error) exit_with_error(1, options.bootstrap_servers, rd_kafka_err2str(error));
    base_rate_sum += index % GROUP_SIZE == IDLE_INDEX ? 0 : compute_base_rate(index);
  }
  if (options.total_rate > 0) rate_factor = options.total_rate / base_rate_sum;
  load_start_ms = get_time_ms() + STARTUP_MS;
  printf("load starts at start_time_ms=%" PRId64 " with librdkafka %s\n", load_start_ms, rd_kafka_version_str());
  fflush(stdout);
  running_count = options.producer_count;
  for (int index = 0; index < options.producer_count; index++) {
    int error = pthread_create(&producers[index].thread, NULL, run_producer, &producers[index]);
    if (error) exit_with_error(1, "pthread_create", strerror(error));
  }
  monitor_load();
  if (fclose(send_record) != 0) exit_with_error(1, options.send_record_path, "cannot be written");
  printf("%ld acknowledged, %ld failed; %ld handed over late\n", (long)acknowledged_count, (long)failed_count,
         (long)handed_over_late_count);
  return failed_count == 0 ? 0 : 1;
}
