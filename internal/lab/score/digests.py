"""Writes Pyzor's digest of each of the files 0, 1, ... See method.go."""
import email
import hashlib
import itertools
import json
import os
import time

from pyzor.digest import DataDigester

# Pyzor's public server ignores the digest of a message with no usable line.
EMPTY = hashlib.sha1().hexdigest()

with open("readings", "w") as out:
    for name in itertools.takewhile(os.path.exists, map(str, itertools.count())):
        with open(name, "rb") as file:
            raw = file.read()
        began = time.perf_counter()
        try:
            digest = DataDigester(email.message_from_bytes(raw)).value
        except Exception:  # It fails on some malformed mail, which then has no digest.
            digest = EMPTY
        seconds = time.perf_counter() - began
        print(json.dumps({"Keys": [] if digest == EMPTY else [{"Digest": digest}], "Seconds": seconds}), file=out)
