"""A WebSocket `follow` must open all its streams or none (docs/guide/http.md, WebSocket;
docs/operations/security.md, Tokens).

Each message has one part that must fail: a stream outside the token's prefix, an invalid name, or a
follow over the token's limit. --control leaves those parts out.
"""

from rig import IS_CONTROL, Cluster, WebSocket, run_scenario

CASES = {
    "out of scope": ["a/1", "b/1"],
    "invalid name": ["a/1", "$reserved"],
    "over --max-follows": ["a/1", "a/2", "a/3"],
}


def run():
    cluster = Cluster(1, is_secure=True).form_cluster()
    partial_cases = []
    for index, (case, streams) in enumerate(CASES.items()):
        streams = streams[:-1] if IS_CONTROL else streams
        websocket = WebSocket(
            cluster,
            0,
            cluster.create_token(f"token-{index}", "--allow", "read:a/", "--max-follows", "2"),
        )
        websocket.send_message({"type": "follow", "streams": streams})
        opened_streams = [
            event["stream"] for event in websocket.collect_events(2) if event["type"] == "opened"
        ]
        print(f"{case}: requested {streams}, opened {opened_streams}")
        if 0 < len(opened_streams) < len(streams):
            partial_cases.append(case)
    return (
        partial_cases,
        f"{len(partial_cases)} of {len(CASES)} messages opened only a part of their streams",
    )


run_scenario(run)
