#!/usr/bin/env python3
"""Records what real package managers ask a plain web server for, as internal/read/redirector/visit/testdata has it.

    unshare --net --mount record.py OUT TOOL...

It needs root, the tools, and for dnf 5 the root folder of a system that has it, in DNF5_ROOT.
Each answer takes 100 ms, so that requests which don't wait for each other overlap.
"""
import functools, hashlib, http.server, json, os, shutil, subprocess, sys, tempfile, threading, time

out, tools = os.path.abspath(sys.argv[1]), sys.argv[2:]
work = tempfile.mkdtemp()
os.chdir(work)
URL, NAMES, log, faults, stamp = "http://127.0.0.1:8000", "abc", [], {}, [time.time() - 9000]


def sh(script):
    subprocess.run(["bash", "-ec", script], check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


class Handler(http.server.SimpleHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_): pass

    def send_response(self, status, *_):
        self.status = status
        super().send_response(status)
        self.send_header("Cache-Control", "no-cache, max-age=0")

    def send_error(self, status, *_):
        self.send_response(status)
        self.send_header("Content-Length", "1")
        self.end_headers()
        if self.command == "GET": self.wfile.write(b"!")

    def answer(self, plain):
        began = time.time()
        time.sleep(0.1)
        ended = time.time()
        fault = self.command == "GET" and os.path.isfile("tree" + self.path) and faults.pop(self.path, None)
        if fault == "busy":
            self.send_error(503)
        elif fault == "cut":
            self.send_response(200)
            self.send_header("Content-Length", "9999")
            self.end_headers()
            self.status, self.close_connection = "cut", True
        else:
            plain(self)
        log.append((began, ended, self.client_address[1], self.command, self.path[1:], self.status, self.headers["User-Agent"]))

    def do_GET(self): self.answer(http.server.SimpleHTTPRequestHandler.do_GET)
    def do_HEAD(self): self.answer(http.server.SimpleHTTPRequestHandler.do_HEAD)


def write(path, text):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    open(path, "w").write(text)


def apt_repo(name, n):
    suite = f"tree/dists/{name}"
    write(f"{suite}/main/binary-amd64/Packages", f"Package: {name}\nVersion: {n}\nArchitecture: all\nFilename: x.deb\nSize: 1\n")
    write(f"{suite}/main/i18n/Translation-en", f"Package: {name}\nDescription-md5: {'0' * 32}\nDescription-en: {n}\n")
    sh(f"""cd {suite}; rm -f InRelease; gzip -f main/*/Packages main/*/Translation-en -k
        apt-ftparchive -o APT::FTPArchive::Release::Suite={name} release . | gpg --homedir {work}/key --clearsign >../new; mv ../new InRelease""")


def rpm_repo(name, n):
    write("./x.spec", f"Name: {name}\nVersion: {n}\nRelease: 1\nSummary: x\nLicense: MIT\nBuildArch: noarch\n%description\nx\n%files\n")
    sh(f"""rm -rf tree/{name}; mkdir -p tree/{name}; rpmbuild -D '_topdir {work}/rpm' -bb x.spec; mv rpm/RPMS/noarch/* tree/{name}
        createrepo_c --no-database --revision {n} tree/{name}; gpg --homedir key -a --detach-sign tree/{name}/repodata/repomd.xml""")


def pacman_repo(name, n):
    write("p/.PKGINFO", f"pkgname = {name}\npkgbase = {name}\npkgver = {n}-1\narch = any\n")
    sh(f"rm -rf tree/{name}; mkdir -p tree/{name}; cd tree/{name}; tar -C ../../p -czf {name}-{n}-1-any.pkg.tar.gz .PKGINFO; repo-add {name}.db.tar.gz *.pkg.*")


def conda_repo(name, n):
    for subdir in "linux-64", "noarch":
        record = dict(name=name + subdir[0], version=str(n), build="0", build_number=0, depends=[], subdir=subdir, size=1, sha256=hashlib.sha256().hexdigest())
        write(f"tree/{name}/{subdir}/repodata.json", json.dumps({"info": {"subdir": subdir}, "packages": {f"{record['name']}-{n}-0.tar.bz2": record}}))
        sh(f"zstd -f tree/{name}/{subdir}/repodata.json")


def apt(names, _):
    write("pc/etc/apt/sources.list", "".join(f"deb [signed-by={work}/key.gpg] {URL} {n} main\n" for n in names))
    write("pc/conf", f'Dir "{work}/pc"; APT::Sandbox::User ""; APT::Architecture "amd64"; Acquire::Languages "en";')
    return "mkdir -p pc/var/lib/apt/lists/partial pc/var/cache/apt pc/var/lib/dpkg; touch pc/var/lib/dpkg/status; APT_CONFIG=pc/conf apt-get update"


def rpm_repos(folder, names, signed, key, more=""):
    write(folder + "/all.repo", "".join(
        f"[{n}]\nname={n}\nbaseurl={URL}/{n}\nskip_if_unavailable=1\n{more}" + (f"repo_gpgcheck=1\ngpgkey=file://{key}\n" if n == signed else "gpgcheck=0\n") for n in names))


def dnf4(names, signed):
    rpm_repos("pc/repos", names, signed, work + "/key.asc")
    write("pc/conf", f"[main]\nreposdir={work}/pc/repos\n")
    return f"dnf -c pc/conf --installroot {work}/pc/root --releasever 1 --noplugins makecache --refresh"


def dnf5(names, signed):
    if not os.path.exists("sid"):
        sh("mkdir sid upper over; mount -t overlay overlay -o lowerdir=$DNF5_ROOT,upperdir=upper,workdir=over sid; mount -t proc proc sid/proc; mount --rbind /dev sid/dev; cp key.asc sid")
    if not os.path.exists("pc"): sh("mkdir pc; rm -rf sid/cache")
    rpm_repos("sid/repos", names, signed, "/key.asc")
    return "TMPDIR=/tmp DNF5_FORCE_INTERACTIVE=1 chroot sid dnf5 --releasever 1 --setopt=reposdir=/repos --setopt=cachedir=/cache --setopt=system_cachedir=/cache --refresh repoquery"


def zypper(names, signed):
    rpm_repos("pc/etc/zypp/repos.d", names, signed, work + "/key.asc", "type=rpm-md\n")
    return f"zypper -n --gpg-auto-import-keys --root {work}/pc refresh"


def pacman(parallel):
    def command(names, _):
        write("pc/conf", f"[options]\nRootDir={work}/pc\nDBPath={work}/pc\nLogFile=/dev/null\nSigLevel=Optional\nGPGDir={work}/key\n{parallel}\n" + "".join(f"[{n}]\nServer={URL}/{n}\nServer=http://127.0.0.2:8000/{n}\n" for n in names))
        return "pacman --config pc/conf -Sy"
    return command


def conda(program):
    return lambda names, _: (f"HOME={work}/pc CONDA_PKGS_DIRS={work}/pc/pkgs CONDA_SUBDIR=linux-64 {program} -qy --dry-run -p {work}/pc/env --override-channels "
                             + "".join(f"-c {URL}/{n} " for n in names) + "al")


RPM, CONDA = "%s/repodata/repomd.xml", "%s/linux-64/repodata.json.zst"
TOOLS = {
    "apt": (apt_repo, apt, "dists/%s/InRelease"), "dnf4": (rpm_repo, dnf4, RPM), "dnf5": (rpm_repo, dnf5, RPM), "zypper": (rpm_repo, zypper, RPM),
    "pacman": (pacman_repo, pacman(""), "%s/%s.db"), "pacman-parallel": (pacman_repo, pacman("ParallelDownloads=5"), "%s/%s.db"),
    "micromamba": (conda_repo, conda(f"micromamba create --no-rc -r {work}/pc"), CONDA), "conda": (conda_repo, conda("conda create"), CONDA),
}

sh("ip link set lo up; mkdir -m 700 key; gpg --homedir key --batch --passphrase '' --quick-gen-key k rsa2048 sign never; gpg --homedir key --export >key.gpg; gpg --homedir key -a --export >key.asc")
threading.Thread(target=http.server.ThreadingHTTPServer(("", 8000), functools.partial(Handler, directory="tree")).serve_forever, daemon=True).start()
for tool in tools:
    make, command, entry = TOOLS[tool]
    shutil.rmtree("tree", ignore_errors=True)
    lines, agent, number = [], None, 0

    def record(title, change="", names=NAMES, cold=False, signed=None, fault=None):
        global agent, number
        number += 1
        for name in change:
            make(name, number)
            stamp[0] += 10
            sh(f"find tree/{'dists/' * (tool == 'apt')}{name} -type f | xargs touch -d @{stamp[0]:.0f}")
        if cold: shutil.rmtree("pc", ignore_errors=True)
        log.clear(); faults.clear()
        if fault: faults["/" + entry.replace("%s", fault[1])] = fault[0]
        script = command(names, signed)
        done = subprocess.run(["bash", "-c", (("(sleep 6; echo y) | " if signed else "") + "(%s)") % script], capture_output=True, text=True)
        time.sleep(0.2)
        lines.append(f"\n# {title}")
        log.sort()
        connections = list(dict.fromkeys(l[2] for l in log))
        for began, ended, port, method, path, status, agent in log:
            lines.append(f"{(began - log[0][0]) * 1000:.0f} {(ended - log[0][0]) * 1000:.0f} {connections.index(port)} {method} {path} {status}")
        print(tool, title, "exit", done.returncode, done.stderr[-300:] * (done.returncode != 0), file=sys.stderr)

    record("nothing cached", NAMES, cold=True)
    record("nothing changed")
    record("one changed", "b")
    record("all changed", NAMES)
    record("one is missing", NAMES, names="abmc")
    for kind in "busy", "cut":
        for name in "ab":
            record(f"{name} is {kind}", NAMES, fault=(kind, name))
    if entry == RPM:
        for name in "ab":
            record(f"{name} has a new key", cold=True, signed=name)
    write(f"{out}/{tool}.txt", f"{agent}\n" + "\n".join(lines) + "\n")
sh("gpgconf --homedir key --kill all; ! [ -e sid ] || umount -Rl sid")
shutil.rmtree(work)
