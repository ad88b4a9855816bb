"""The faults. Each takes the network, its clients and dice, and undoes what it did."""

import base64
import contextlib
import shutil
import socket
import subprocess
from time import sleep, time

from clients import spawn

FAULTS = {}


def fault(rest_s):
    """Register a fault, with how long the network is left alone after it."""
    def register(function):
        FAULTS[function.__name__] = function, rest_s
        return function
    return register


def third(net, dice):
    return dice.sample(net.all, len(net.all) // 3)


def just_saved(clients):
    """Wait for a report to be saved. Return its sender, its mates, and a third of them who signed."""
    before, deadline = clients.latest_receipt, time() + 30
    while clients.latest_receipt is before and time() < deadline:
        sleep(0.002)
    receipt = clients.latest_receipt
    sender, committee = receipt["holder"], receipt["committee"]
    signers = [r["member"] for r in receipt["receipts"] if r["member"] != sender]
    return sender, [n for n in committee if n != sender], signers[:len(committee) // 3]


@fault(rest_s=1)
def churn(net, clients, dice):
    for _ in range(6):
        with net.killed(dice.sample(net.all, max(1, len(net.all) // 20))):
            sleep(dice.random())
        sleep(dice.random())


@fault(rest_s=1)
def kill_committee(net, clients, dice):
    sender, mates, _ = just_saved(clients)
    with net.killed([sender]):
        with net.killed(mates):
            sleep(dice.uniform(0, 4))
        sleep(12)


@fault(rest_s=1)
def wipe_signers(net, clients, dice):
    sender, _, signers = just_saved(clients)
    with net.killed([sender]):
        with net.killed(signers):
            for n in signers:
                shutil.rmtree(net.data(n))
            net.disks_lost(signers)
        sleep(12)


@fault(rest_s=4)
def old_disks(net, clients, dice):
    _, _, nodes = just_saved(clients)
    for n in nodes:
        subprocess.run(["cp", "-r", net.data(n), net.data(n).with_name("old")], capture_output=True)
    sleep(11)
    with net.killed(nodes):
        for n in nodes:
            shutil.rmtree(net.data(n))
            net.data(n).with_name("old").rename(net.data(n))
        net.disks_lost(nodes)


@fault(rest_s=8)
def damaged_logs(net, clients, dice):
    _, _, nodes = just_saved(clients)
    with net.killed(nodes):
        for path in (path for n in nodes for path in [*net.data(n).glob("*.log"), net.data(n) / "ring.v1"]):
            data = bytearray(path.read_bytes())
            for _ in range(5):
                at = dice.randrange(len(data) + 1)
                data[at:at + 300] = dice.choice([bytes(300), dice.randbytes(300)])
            path.write_bytes(data[:dice.choice([len(data), dice.randrange(len(data))])])
        net.disks_lost(nodes)


@fault(rest_s=4)
def full_disks(net, clients, dice):
    """Move some logs to small file systems, and fill those. Nothing confirmed may be lost."""
    def fill():
        for n in nodes:
            subprocess.run(["dd", "if=/dev/zero", f"of={net.data(n).with_name('small')}/filler", "bs=4k"], capture_output=True)

    def free():
        with net.killed(nodes):
            for n in nodes:
                subprocess.run(["umount", net.data(n)], check=True)
                shutil.rmtree(net.data(n))
                shutil.copytree(net.data(n).with_name("small") / "data", net.data(n))

    _, _, nodes = just_saved(clients)
    with net.killed(nodes):
        for n in nodes:
            small = net.data(n).with_name("small")
            small.mkdir(exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "small", small], check=True)
            shutil.copytree(net.data(n), small / "data")
            subprocess.run(["mount", "--bind", small / "data", net.data(n)], check=True)
    sleep(3)
    with net.outage("full", nodes, fill, free):
        for _ in range(12):
            sleep(0.5)
            fill()  # A node frees space when it drops an old epoch.
            for n in nodes:
                spawn(clients.trace, n, clients.item(dice), dice)
        for n in nodes:
            answer, _ = clients.deliver(n, [clients.item(dice) for _ in range(200)])
            ready = net.call(n, "ready", "/v1/ready")
            codes = answer.code, ready.code
            net.expect("full_disk", codes == (507, 503), f"node {n} answered mail and /v1/ready with {codes}")


@fault(rest_s=2)
def short_pauses(net, clients, dice):
    for length_s in 0.7, 2.5, 3.2, 4.4:
        with net.paused(third(net, dice)):
            sleep(length_s)


@fault(rest_s=4)
def long_pause(net, clients, dice):
    _, mates, _ = just_saved(clients)
    with net.paused(mates):
        sleep(22)


@fault(rest_s=0)
def split_holders(net, clients, dice):
    """Three holders are saved at an item's home. The whole home is paused, and two more holders come."""
    item = clients.item(dice)
    asker = dice.choice(net.all)
    for _ in range(20):  # The last fault may just have restarted it.
        if home := clients.about(asker, "tally", "/v1/items/{}/tally", item, clients.epoch(time() - 3)).body.get("committee"):
            break
        sleep(0.5)
    assert home, f"node {asker} gave no tally for 10 s"
    holders = dice.sample([n for n in net.all if n not in home], 5)
    for n in holders[:3]:
        clients.deliver(n, [item], wait="saved")
    with net.paused(home):
        for n in holders[3:]:
            clients.deliver(n, [item])
        sleep(25)


@fault(rest_s=12)
def cut_third(net, clients, dice):
    with net.cut_off(third(net, dice)):
        sleep(9)


@fault(rest_s=12)
def one_way_cuts(net, clients, dice):
    nodes = third(net, dice)
    with net.cut_off(nodes[::2], outward=False), net.cut_off(nodes[1::2], inward=False):
        sleep(8)


@fault(rest_s=21)
def cut_halves(net, clients, dice):
    with net.cut_off(dice.sample(net.all, len(net.all) // 2)):
        sleep(7)


@fault(rest_s=21)
def kill_all(net, clients, dice):
    """Most die and the rest must notice; then all are down at once."""
    survivors = third(net, dice)
    with net.killed([n for n in net.all if n not in survivors]):
        sleep(6.5)
        with net.killed(survivors):
            sleep(0.5)


@fault(rest_s=21)
def pause_all(net, clients, dice):
    with net.paused(net.all):
        sleep(dice.uniform(4, 10))


@fault(rest_s=4)
def mixture(net, clients, dice):
    nodes = third(net, dice)
    with net.cut_off(nodes[0::3]), net.paused(nodes[1::3]):
        for _ in range(5):
            with net.killed(nodes[2::3] + nodes[:1]):
                sleep(dice.random() / 2)
            sleep(dice.uniform(0.1, 2))


@fault(rest_s=4)
def bursts(net, clients, dice):
    """One node of each scheme gets the documented 1,000 a second, and is killed at the end of it."""
    def send(node, noise):
        answer, _ = clients.deliver(node, [], noise=noise)
        net.expect("rate", answer.code == 200, f"node {node} answered {answer.code} within its rate")

    nodes, senders = dice.sample(net.all, len(clients.schemes)), []
    for _ in range(24):
        for node, scheme in zip(nodes, clients.schemes):
            senders.append(spawn(send, node, [(scheme, dice.randbytes(32).hex()) for _ in range(490)]))
            spawn(clients.trace, node, (scheme, dice.randbytes(32).hex()), dice)
        sleep(0.5)
    for sender in senders:
        sender.join()
    with net.killed(nodes):
        pass


@fault(rest_s=0)
def bad_input(net, clients, dice):
    """None of this is recorded as a delivery, so a listing of it breaks `not_listed`."""
    fingerprint = dice.randbytes(32).hex()
    good = {"fingerprint": fingerprint}
    requests = [
        ("/v1/observations", "{", 400), ("/v1/observations", dice.randbytes(999), 400),
        ("/v1/observations", "[" * 100_000, 400), ("/v1/observations", {"observations": 7}, 400),
        ("/v1/observations?wait=ever", {"observations": [good]}, 400),
        ("/v1/observations", {"observations": [good] * 10_001}, 413),
        ("/v1/items/abcd", None, 400), ("/v1/items/" + "zz" * 16, None, 400), ("/v1/items/" + "00" * 65, None, 400),
        (f"/v1/items/{fingerprint}?scheme=none", None, 400), (f"/v1/items/{fingerprint}/tally?epoch=-1", None, 400),
        (f"/v1/reports/{fingerprint}", None, 404), ("/v1/nothing", None, 404), ("/v1/popular", "{}", 405),
        ("/v1/roster", dice.randbytes(999), 400)]
    for node in dice.sample(net.all, 8):
        if net.call(node, "status", "/v1/status").code != 200:
            continue
        for path, body, code in requests:
            answer = net.call(node, "bad", path, body)
            net.expect("bad_input", answer.code == code, f"{path[:40]} gave {answer.code}, not {code}")
        batch = [{"fingerprint": "ab"}, good | {"scheme": "none"}, good | {"scheme": "stamp"}]
        if "stamp" in clients.schemes:
            batch += forgeries(net, node, fingerprint) + net.stamps(node, [dice.randbytes(32).hex()])
        else:
            batch.append({"fingerprint": dice.randbytes(32).hex()})
        results = net.call(node, "bad", "/v1/observations", {"observations": batch}).body.get("results", [])
        refused = ["error" in result for result in results]
        net.expect("bad_input", refused == [True] * (len(batch) - 1) + [False], f"of a mixed batch, refused {refused}")
        host, port = net.nodes[node]["address"].split(":")
        for junk in b"", b"tlyf", b"tlyf" + dice.randbytes(104), dice.randbytes(1 << 20):
            with contextlib.suppress(OSError), socket.create_connection((host, int(port)), timeout=2) as link:
                link.sendall(junk)


def forgeries(net, node, fingerprint):
    """Another node's stamp, another item's, and the right one with each field altered."""
    [true] = net.stamps(node, [fingerprint])
    forged = net.stamps((node + 1) % len(net.all), [fingerprint])
    forged.append(net.stamps(node, ["00" * 32])[0] | {"fingerprint": fingerprint})
    for at in 0, 6, 10, 74:
        evidence = bytearray(base64.b64decode(true["evidence"]))
        evidence[at] ^= 1
        forged.append(true | {"evidence": base64.b64encode(evidence).decode()})
    return forged
