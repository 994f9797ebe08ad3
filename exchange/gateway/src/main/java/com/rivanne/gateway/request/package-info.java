/** Queues and forwards requests, queries and checkpoint swaps, and returns their results. */
package com.rivanne.gateway.request;
