#!/usr/bin/env python3
"""run.py SLIPWAY SECONDS: stock apt against an unpinned mirror, and against nginx over an rsync copy.

A signed repository of 3,000 packages is published once a second. Each publish replaces 20 packages and deletes the old
ones at once. Clients loop: apt-get update from nothing, then download five of the packages that keep changing.
Run it as root in a network namespace of its own:  unshare -n sh -c 'ip link set lo up; ./run.py ./slipway 60'
"""
import collections, email.utils, gzip, hashlib, os, random, shutil, subprocess, sys, tempfile, threading, time

SLIPWAY, SECONDS, CLIENTS = os.path.abspath(sys.argv[1]), float(sys.argv[2]), 2
work = tempfile.mkdtemp()
os.chdir(work)
os.chmod(work, 0o755)
os.environ.update(SLIPWAY_REPO="c/repo.toml", SLIPWAY_STATE="state", GNUPGHOME=work + "/gpg", LC_ALL="C")
servers = []


def sh(command): subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
def serve(command): servers.append(subprocess.Popen("exec " + command, shell=True, stderr=subprocess.DEVNULL))


def put(path, data):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as f:
        f.write(data)


stanzas, hashed = {}, collections.deque()


def build(version, names):
    for name in names:
        if name in stanzas:
            os.remove(f"tree/pool/{name}_{version - 1}_all.deb")
        data, path = os.urandom(20_000 if name.startswith("hot") else 100), f"pool/{name}_{version}_all.deb"
        put("tree/" + path, data)
        stanzas[name] = (f"Package: {name}\nVersion: {version}\nArchitecture: all\nFilename: {path}\nSize: {len(data)}\n"
                         f"SHA256: {hashlib.sha256(data).hexdigest()}\n\n")
    plain = "".join(stanzas.values()).encode()
    indexes = {"Packages": plain, "Packages.gz": gzip.compress(plain, 1)}
    sums = "".join(f" {hashlib.sha256(d).hexdigest()} {len(d)} main/binary-amd64/{n}\n" for n, d in indexes.items())
    for suite in ("plain", "byhash"):
        folder = f"tree/dists/{suite}/main/binary-amd64/"
        put(folder + "Packages.gz", indexes["Packages.gz"])
        if suite == "byhash":
            hashed.append(folder + "by-hash/SHA256/" + hashlib.sha256(indexes["Packages.gz"]).hexdigest())
            put(hashed[-1], indexes["Packages.gz"])
            if len(hashed) > 1:
                os.remove(hashed.popleft())
        put("./Release", (f"Suite: {suite}\nComponents: main\nArchitectures: amd64\nDate: {email.utils.formatdate(usegmt=True)}\n"
                          f"Acquire-By-Hash: {'yes' if suite == 'byhash' else 'no'}\nSHA256:\n{sums}").encode())
        sh(f"gpg --batch --yes --clearsign -o tree/dists/{suite}/InRelease Release")
    sh(f"{SLIPWAY} publish tree --key c/admin.key")
    sh("rsync -aI --delete-after --delay-updates --include='*/' --include='dists/**' --include='hot*' --exclude='*' tree/ copy/debian/")


def client(name, port, suite, number):
    root = f"{work}/apt-{port}-{suite}-{number}"
    put(root + "/etc/apt/sources.list", f"deb [signed-by={work}/key.gpg] http://127.0.0.1:{port}/debian {suite} main\n".encode())
    put(root + "/apt.conf", f'Dir "{root}"; Dir::State::status "/dev/null"; APT::Sandbox::User ""; Acquire::Retries "0";'.encode())
    apt = lambda *args: subprocess.run(["apt-get", *args], cwd=root + "/var", env={**os.environ, "APT_CONFIG": root + "/apt.conf"}, capture_output=True)
    while time.time() < end:
        shutil.rmtree(root + "/var", ignore_errors=True)
        os.makedirs(root + "/var/lib/apt/lists/partial")
        os.makedirs(root + "/var/cache/apt")
        outcome = "finished"
        if apt("update", "--error-on=any").returncode:
            outcome = "update failed"
        elif apt("download", *random.sample(HOT, 5)).returncode:
            outcome = "download failed"
        results[name, suite][outcome] += 1


HOT, results = [f"hot{i}" for i in range(20)], collections.defaultdict(collections.Counter)
PROXY = "proxy_pass http://127.0.0.1:8001; proxy_http_version 1.1; proxy_buffering off;"
try:
    sh("mkdir -p -m700 gpg; mkdir copy; gpg --batch --passphrase '' --quick-gen-key test ed25519; gpg --export >key.gpg")
    sh(f"{SLIPWAY} init c --origin 127.0.0.1:7000")
    put("./nginx.conf", f"""daemon off; master_process off; pid {work}/nginx.pid; events {{}} http {{ access_log off;
        server {{ listen 8002; location / {{ {PROXY} proxy_set_header Slipway-Connection $connection; }} }}
        server {{ listen 8003; location / {{ {PROXY} }} }}
        server {{ listen 8004; root {work}/copy; }} }}""".encode())
    serve(f"{SLIPWAY} origin --config c/origin-0.toml --data origin --unpinned /debian=/")
    serve(f"{SLIPWAY} mirror --data mirror --listen 127.0.0.1:8001 --unpinned /debian=/")
    serve(f"nginx -e stderr -c {work}/nginx.conf")
    build(1, HOT + [f"cold{i}" for i in range(3000)])
    time.sleep(7)
    start = time.time()
    end, version = start + SECONDS, 1
    targets = {"origin": 7000, "mirror": 8001, "behind nginx": 8002, "behind nginx, no header": 8003, "nginx over rsync": 8004}
    clients = [threading.Thread(target=client, args=(*t, s, n)) for t in targets.items() for s in ("byhash", "plain") for n in range(CLIENTS)]
    for c in clients:
        c.start()
    while any(c.is_alive() for c in clients):
        time.sleep(max(0, start + version - time.time()))
        version += 1
        build(version, HOT)
    print(version, "versions")
    for key, counts in sorted(results.items()):
        print(*key, dict(counts))
finally:
    for server in servers:
        server.terminate()
        server.wait()
    sh("gpgconf --kill gpg-agent")
    shutil.rmtree(work)
