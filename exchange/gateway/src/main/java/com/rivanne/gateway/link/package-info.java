/** A gateway's links to the matching nodes, and the tracking of shard leaders. */
package com.rivanne.gateway.link;
