/** What the replicas of one event loop share, and the division of its time. */
package com.rivanne.replication.loop;
