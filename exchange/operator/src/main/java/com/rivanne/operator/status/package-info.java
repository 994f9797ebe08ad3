/**
 * Collects and interprets the nodes' status.
 *
 * <h2>Zones during a move</h2>
 *
 * <p>While the old and the new replica of a move within one zone both vote, the other two are a
 * quorum by themselves. {@code status} asks for three of those four voters, and so may report for
 * that moment that the cluster would not survive the loss of a zone.
 */
package com.rivanne.operator.status;
