/** The trading schedule, and the state with which the ledger runs it. */
package com.rivanne.cluster.schedule;
