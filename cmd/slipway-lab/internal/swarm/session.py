"""One libtorrent session, at the settings that spread a file soonest.

Its argument is the IP:PORT to listen on. It reads a line for each step, with tabs between the words:
    add NAME TORRENT FOLDER      download into the folder
    seed NAME TORRENT FOLDER     the folder has the files already
    connect NAME IP:PORT...      keep trying these peers until the torrent is whole
    remove NAME
It writes "ready" once it listens, and "done NAME" when a torrent is whole.
"""
import os
import sys
import threading
import time

import libtorrent as lt

session = lt.session({
    "listen_interfaces": sys.argv[1],
    "alert_mask": lt.alert_category.status | lt.alert_category.error,
    # TCP only, in the clear, and with no search beyond the swarm.
    "enable_incoming_utp": False,
    "enable_outgoing_utp": False,
    "in_enc_policy": int(lt.enc_policy.disabled),
    "out_enc_policy": int(lt.enc_policy.disabled),
    "enable_dht": False,
    "dht_bootstrap_nodes": "",
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    # Everyone is unchoked, and nothing waits for its turn.
    "unchoke_slots_limit": -1,
    "tick_interval": 50,
    "connections_limit": 2000,
    "connection_speed": 500,
    "smooth_connects": False,
    "min_reconnect_time": 1,
    "max_failcount": 31,
    "inactivity_timeout": 86400,
    # Enough is read ahead, and asked for, to fill a long path.
    "send_buffer_low_watermark": 1 << 20,
    "send_buffer_watermark": 4 << 20,
    "max_out_request_queue": 1500,
}, int(lt.session_flags_t.add_default_plugins))  # peer exchange takes a quarter off the p99
torrents = {}
wanted_peers = {}
lock = threading.Lock()


def add(name, torrent, folder, flags):
    params = lt.add_torrent_params()
    params.ti = lt.torrent_info(torrent)
    params.save_path = folder
    params.flags = flags
    torrents[name] = session.add_torrent(params)


def connect(name):
    for peer in wanted_peers[name]:
        ip, port = peer.rsplit(":", 1)
        torrents[name].connect_peer((ip, int(port)))


def reconnect():
    """A peer refuses until it has been told of the torrent too."""
    while True:
        time.sleep(1)
        with lock:
            for name in wanted_peers:
                connect(name)


def report():
    """wait_for_alert can crash, since it reads an alert that the next one may move."""
    woken, wake = os.pipe()
    os.set_blocking(wake, False)
    session.set_alert_fd(wake)
    while os.read(woken, 4096):
        for alert in session.pop_alerts():
            if isinstance(alert, lt.listen_succeeded_alert) and alert.socket_type == lt.socket_type_t.tcp:
                print("ready", flush=True)
            elif isinstance(alert, lt.torrent_finished_alert):
                print("done", alert.torrent_name, flush=True)
                with lock:
                    wanted_peers.pop(alert.torrent_name, None)
            elif isinstance(alert, (lt.listen_failed_alert, lt.file_error_alert, lt.torrent_error_alert)):
                print("failed", alert.message(), flush=True)


threading.Thread(target=reconnect, daemon=True).start()
threading.Thread(target=report, daemon=True).start()
for line in sys.stdin:
    step, name, *args = line.rstrip("\n").split("\t")
    with lock:
        if step == "add":
            add(name, *args, 0)
        elif step == "seed":
            add(name, *args, lt.torrent_flags.seed_mode)
        elif step == "connect":
            wanted_peers[name] = args
            connect(name)
        elif step == "remove":
            wanted_peers.pop(name, None)
            session.remove_torrent(torrents.pop(name), lt.session.delete_files)
