"""Stages the outage of one partition in a cluster of five nodes, of which three stay up."""

import signal

from rig import Cluster


class Outage:
    """Chooses two of the three replicas of `dead_partition`, including its leader."""

    def __init__(self, java_options):
        self.cluster = Cluster(5, java_options=java_options).form_cluster(10)
        status = self.cluster.get_status()
        addresses = self.cluster.get_addresses().split(",")
        indexes = {node["id"]: addresses.index(node["address"]) for node in status["nodes"]}
        partition = status["partitions"][0]
        dead_ids = {
            partition["leader"],
            next(node for node in partition["replicas"] if node != partition["leader"]),
        }
        self.dead_partition = partition["id"]
        self.dead_nodes = [indexes[node] for node in dead_ids]
        self.live_nodes = [index for node, index in indexes.items() if node not in dead_ids]
        self.healthy_partitions = [
            other["id"]
            for other in status["partitions"]
            if other["leader"] not in dead_ids and len(dead_ids & set(other["replicas"])) < 2
        ]
        assert len(self.healthy_partitions) >= 2, (
            "fewer than two partitions keep their leader and majority"
        )

    def pause_nodes(self):
        self.cluster.signal_nodes(signal.SIGSTOP, *self.dead_nodes)

    def kill_nodes(self):
        self.cluster.kill_nodes(*self.dead_nodes)
