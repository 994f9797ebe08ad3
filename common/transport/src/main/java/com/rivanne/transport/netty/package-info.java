/**
 * The production implementation of {@code Host} and {@code EventLoop}.
 *
 * <h2>Connections</h2>
 *
 * <p>Every connection uses TLS 1.3 and carries frames: a 32-bit little-endian length, then the
 * payload. A malformed frame closes its connection. Any other exception on a node's loop or worker
 * halts the process.
 *
 * <table>
 *   <caption>Connections</caption>
 *   <tr><th>Aspect<th>Node port<th>Client port
 *   <tr><td>Peers<td>Nodes and the operator<td>Firms
 *   <tr><td>Authentication<td>Both sides present a certificate from the cluster's authority, whose
 *       subject must name the expected node<td>The gateway presents its certificate; the client
 *       logs on
 *   <tr><td>Connect timeout<td>2 s<td>2 s
 *   <tr><td>Dead peer<td>TCP gives up after 10 s, on Linux<td>Heartbeats of the client protocol
 *   <tr><td>Event loop<td>Named in the preamble<td>Round-robin, and later by load
 * </table>
 *
 * <p>On the node port, the dialer first sends a {@code Preamble} that names both nodes and the
 * service. The listener refuses another release, a replaced process and a node of another restore.
 *
 * <p>Handshakes of the client port run on their own threads, in the gateway and in the client
 * library. Nodes use BoringSSL. The client library uses the JDK's TLS unless {@code
 * io.netty:netty-tcnative-boringssl-static} is on the class path. From Java 24 on, BoringSSL and
 * epoll also need {@code --enable-native-access}, which the launcher passes. With both, a loop
 * reads and decrypts past Netty's pipeline.
 *
 * <h2>Shared links</h2>
 *
 * <p>If {@code cluster.toml} names more than one host, all event loops of two nodes share one
 * socket for each of three services: requests and reports, the shards' log entries, and their votes
 * and heartbeats. Snapshots, history, deltas and the ledger keep their own sockets. Each node's
 * {@code link} thread owns the shared sockets, so a busy loop delays no other loop's frames. A
 * gateway loop sends batches of requests at most once in a round trip, counted as at most 3 ms.
 *
 * <p>Each stream on such a socket has its own flow control, so a stalled stream blocks no other.
 * {@code SharedLink} has the frames.
 *
 * <h2>Congestion control and addresses</h2>
 *
 * <p>Sockets keep the default congestion control of Linux, unless that is BBR. If a host name has
 * several addresses, the next is tried once one has failed or been silent for 250 ms.
 */
package com.rivanne.transport.netty;
