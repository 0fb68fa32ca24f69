"""Gives the rigs' HTTP commits the idempotency keys that a node requires."""

import json
import uuid


def add_missing_key(transaction):
    return transaction | {"idempotency_key": transaction.get("idempotency_key") or uuid.uuid4().hex}


def add_missing_keys(path, body, headers=None):
    """Returns `body`. For a commit request, each line without a key gets a new, random one."""
    if not path.startswith("/v1/commit") or "Idempotency-Key" in (headers or {}):
        return body
    lines = (body.encode() if isinstance(body, str) else body).splitlines()
    transactions = (add_missing_key(json.loads(line)) for line in lines)
    return "\n".join(json.dumps(each, ensure_ascii=False) for each in transactions).encode()
