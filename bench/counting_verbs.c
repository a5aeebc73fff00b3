/* A stand-in for libibverbs that counts. Processes on one machine share the file $VERBS_TABLE.
 *
 * A send copies into the peer's next posted receive. The last of a batch wakes the peer through a datagram socket.
 * It adds no delay. So its counts are exact, and its times say nothing about a card.
 * $VERBS_MAX_MR makes it refuse larger registrations, as a card with that `max_mr_size` does.
 *
 *     cc -O2 -shared -fPIC -o libibverbs.so.1 counting_verbs.c      # needs the headers of libibverbs-dev
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <infiniband/verbs.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>
#undef ibv_query_port

enum { MESSAGES, BYTES, COPY_NS, PAIRS, LIVE_PAIRS, REGISTRATIONS, REFUSALS, PORT_QUERIES, BATCHES, COUNTERS = 16, MOST = 1 << 12, DEPTH = 128 };
struct end { atomic_int sent; atomic_uint posted, filled, taken; int pid, channel; unsigned lens[DEPTH]; unsigned long places[DEPTH]; };
static struct { atomic_long counts[COUNTERS]; atomic_int next; struct end ends[MOST]; } *table;
struct channel { struct ibv_comp_channel it; int number; };
struct queue { struct ibv_cq it; struct end *end; };
struct pair { struct ibv_qp it; struct end *own, *other; };
static struct ibv_device device = { .transport_type = IBV_TRANSPORT_IB, .name = "counting0" }, *devices[] = { &device, 0 };

static struct sockaddr_un address(int number) {
    struct sockaddr_un at = { AF_UNIX };
    snprintf(at.sun_path + 1, sizeof at.sun_path - 1, "%s/%d", getenv("VERBS_TABLE"), number);
    return at;
}
static long cpu_ns(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static int arm(struct ibv_cq *queue, int solicited) { return 0; }
static int take(struct ibv_cq *queue, int most, struct ibv_wc *completion) {
    struct end *end = ((struct queue *)queue)->end;
    if (end->taken != end->filled) return *completion = (struct ibv_wc){ .byte_len = end->lens[end->taken++ % DEPTH] }, 1;
    int sent = atomic_exchange(&end->sent, 0);
    *completion = (struct ibv_wc){ .status = sent < 0 ? IBV_WC_GENERAL_ERR : IBV_WC_SUCCESS };
    return sent != 0;
}
static int post_receive(struct ibv_qp *pair, struct ibv_recv_wr *request, struct ibv_recv_wr **bad) {
    for (struct end *own = ((struct pair *)pair)->own; request; request = request->next, own->posted++)
        own->places[own->posted % DEPTH] = request->sg_list->addr, own->lens[own->posted % DEPTH] = request->sg_list->length;
    return 0;
}
static int post_send(struct ibv_qp *it, struct ibv_send_wr *request, struct ibv_send_wr **bad) {
    struct end *own = ((struct pair *)it)->own, *other = ((struct pair *)it)->other;
    long began = cpu_ns();
    for (; request; request = request->next) {
        size_t len = request->sg_list->length, at = other->filled % DEPTH;
        struct iovec from = { (void *)request->sg_list->addr, len }, to = { (void *)other->places[at], len };
        if (other->filled == other->posted || len > other->lens[at] || process_vm_writev(other->pid, &from, 1, &to, 1, 0) != len)
            return own->sent = -1, 0;
        table->counts[MESSAGES]++, table->counts[BYTES] += len;
        other->lens[at] = len, other->filled++;
    }
    table->counts[COPY_NS] += cpu_ns() - began, table->counts[BATCHES]++;
    struct sockaddr_un peer = address(other->channel);
    sendto(it->send_cq->channel->fd, "", 1, MSG_DONTWAIT, (void *)&peer, sizeof peer);
    return own->sent = 1, 0;
}
static size_t most_registered(void) { return getenv("VERBS_MAX_MR") ? strtoul(getenv("VERBS_MAX_MR"), 0, 0) : -1; }
int ibv_query_device(struct ibv_context *it, struct ibv_device_attr *out) { return out->max_mr_size = most_registered(), 0; }
struct ibv_device **ibv_get_device_list(int *count) { *count = 1; return devices; }
void ibv_free_device_list(struct ibv_device **list) {}
struct ibv_context *ibv_open_device(struct ibv_device *it) {
    int file = open(getenv("VERBS_TABLE"), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
    if (ftruncate(file, sizeof *table)) return 0;
    table = mmap(0, sizeof *table, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    struct ibv_context *context = calloc(1, sizeof *context);
    context->ops = (struct ibv_context_ops){ .poll_cq = take, .req_notify_cq = arm, .post_send = post_send, .post_recv = post_receive };
    return context;
}
int ibv_close_device(struct ibv_context *it) { return 0; }
int ibv_query_port(struct ibv_context *it, uint8_t number, struct _compat_ibv_port_attr *out) {
    struct ibv_port_attr *port = (void *)out;
    port->state = IBV_PORT_ACTIVE, port->active_mtu = IBV_MTU_4096, port->active_width = 2, port->active_speed = 128;
    table->counts[PORT_QUERIES]++;
    return 0;
}
ssize_t _ibv_query_gid_table(struct ibv_context *it, struct ibv_gid_entry *entries, size_t most, uint32_t flags, size_t size) {
    *entries = (struct ibv_gid_entry){ .port_num = 1, .gid_type = IBV_GID_TYPE_IB, .gid.raw = { 0xfe, 0x80 } };
    entries->gid.global.interface_id = getpid();
    return 1;
}
struct ibv_pd *ibv_alloc_pd(struct ibv_context *it) { struct ibv_pd *pd = calloc(1, sizeof *pd); pd->context = it; return pd; }
int ibv_dealloc_pd(struct ibv_pd *it) { return 0; }
struct ibv_mr *ibv_reg_mr_iova2(struct ibv_pd *pd, void *start, size_t len, uint64_t iova, unsigned access) {
    if (len > most_registered()) return table->counts[REFUSALS]++, errno = EINVAL, NULL;
    table->counts[REGISTRATIONS]++;
    return calloc(1, sizeof(struct ibv_mr));
}
int ibv_dereg_mr(struct ibv_mr *it) { free(it); return 0; }
struct ibv_comp_channel *ibv_create_comp_channel(struct ibv_context *context) {
    struct channel *channel = calloc(1, sizeof *channel);
    struct sockaddr_un at = address(channel->number = table->next++ % MOST);
    channel->it.fd = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    return bind(channel->it.fd, (void *)&at, sizeof at) ? 0 : &channel->it;
}
int ibv_destroy_comp_channel(struct ibv_comp_channel *it) { close(it->fd); free(it); return 0; }
struct ibv_cq *ibv_create_cq(struct ibv_context *context, int size, void *own, struct ibv_comp_channel *channel, int vector) {
    struct queue *queue = calloc(1, sizeof *queue);
    int number = ((struct channel *)channel)->number;
    queue->it.channel = channel, queue->end = &table->ends[number];
    *queue->end = (struct end){ .pid = getpid(), .channel = number };
    return &queue->it;
}
int ibv_destroy_cq(struct ibv_cq *it) { free(it); return 0; }
int ibv_get_cq_event(struct ibv_comp_channel *it, struct ibv_cq **queue, void **own) { char byte; return recv(it->fd, &byte, 1, 0) != 1; }
void ibv_ack_cq_events(struct ibv_cq *it, unsigned count) {}
struct ibv_qp *ibv_create_qp(struct ibv_pd *pd, struct ibv_qp_init_attr *wanted) {
    struct pair *pair = calloc(1, sizeof *pair);
    pair->it.send_cq = wanted->send_cq, pair->own = ((struct queue *)wanted->send_cq)->end, pair->it.qp_num = pair->own->channel;
    table->counts[PAIRS]++, table->counts[LIVE_PAIRS]++;
    return &pair->it;
}
int ibv_modify_qp(struct ibv_qp *it, struct ibv_qp_attr *to, int mask) {
    if (mask & IBV_QP_DEST_QPN) ((struct pair *)it)->other = &table->ends[to->dest_qp_num];
    return 0;
}
int ibv_destroy_qp(struct ibv_qp *it) { table->counts[LIVE_PAIRS]--; free(it); return 0; }
const char *ibv_wc_status_str(enum ibv_wc_status status) { return "the copy failed"; }
