/** Measures a node's delays, and decides whether it is slower than its peers. */
package com.rivanne.replication.delay;
