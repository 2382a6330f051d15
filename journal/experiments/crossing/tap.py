"""tap.py MARK LANE...: says what saved lanes give away of a mark, trying every key in them on every bundle."""
import re, subprocess, sys

bundles, keys = {}, set()
for name in sys.argv[2:]:
    lane, at, shreds = open(name, "rb").read(), 0, None
    while at + 3 <= len(lane):
        kind, body = lane[at], lane[at + 3:at + 3 + int.from_bytes(lane[at + 1:at + 3], "big")]
        at += 3 + len(body)
        if kind == 1:
            root, size, key = re.search(rb"shreds (\w+) (\d+)\nkey (\w+)", body).groups()
            shreds = bundles.setdefault((root, int(size)), {})
            keys.add(key.decode())
        elif kind == 2:
            shreds[int.from_bytes(body[:2], "big")] = body
found = 0
for (_, size), shreds in bundles.items():
    if not shreds:
        continue
    groups = -(-size // (128 * 13824))
    count = groups * -(-size // (groups * 13824))
    length = 64 * -(-size // (count * 64))
    sealed = b"".join(shreds.get(i, bytes(length))[-length:] for i in range(count))
    opened = [subprocess.run(["openssl", "enc", "-aes-256-ctr", "-K", k, "-iv", "0" * 32], input=sealed, capture_output=True).stdout for k in keys]
    found += any(sys.argv[1].encode() in text for text in [sealed, *opened])
print(found)
