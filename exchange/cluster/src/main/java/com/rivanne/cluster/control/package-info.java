/**
 * The commands that change a shard apart from its clients' requests, the controls that they leave
 * in force, and the protocol of {@code ServiceId.CONTROL} that carries both.
 */
package com.rivanne.cluster.control;
