"""A read must return every stream that its query names, or fail.

--control puts `stream` before `streams`.
"""

import rig


def run_read():
    cluster = rig.Cluster(1).initialize()
    body = {"appends": [{"stream": stream, "data": "x"} for stream in "ab"]}
    assert cluster.call_http(0, "/v1/commit", body)[0] == 200
    query = "stream=a&streams=b" if rig.IS_CONTROL else "streams=b&stream=a"
    status, lines = cluster.call_http(0, f"/v1/read?{query}")
    streams = [line["stream"] for line in lines if "stream" in line]
    return status == 200 and len(
        streams
    ) < 2, f"?{query} has status {status} and records of {streams}"


rig.run_scenario(run_read)
