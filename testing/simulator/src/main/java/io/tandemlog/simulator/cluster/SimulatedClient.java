package io.tandemlog.simulator.cluster;

import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.runtime.SimulatedProcess;

/** A production client in a process of its own. Its handlers run on the process's one loop. */
public record SimulatedClient(SimulatedProcess process, TandemClient client) {}
