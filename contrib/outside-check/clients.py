"""The clients. They send mail and ask questions all through the run, and judge no history."""

import base64
import collections
import functools
import os
import random
import threading
import time
import traceback

from network import EPOCH_S, Row

MAIL_PER_S = 14  # at each node: 50,000 an hour


def spawn(task, *args):
    def run():
        try:
            task(*args)
        except Exception:
            traceback.print_exc()
            os._exit(2)  # A client that died quietly would leave promises unchecked.
    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


class Clients:
    """An item is a pair: its scheme and its fingerprint."""

    def __init__(self, net, seed, schemes):
        self.net, self.seed, self.schemes = net, seed, schemes.split(",")
        self.sending = self.watching = True
        self.queues = [collections.deque() for _ in net.all]
        self.campaigns = [self.item(self.dice("first"))]
        self.latest_receipt = None
        spawn(self.campaign)
        spawn(self.probe)
        for node in net.all:
            spawn(self.relay, node)
            spawn(self.watch, node)

    def dice(self, purpose):
        return random.Random(f"{self.seed} {purpose}")

    def item(self, dice):
        return dice.choice(self.schemes), dice.randbytes(dice.choice([16, 32, 64])).hex()

    def epoch(self, at):
        return int((at - self.net.record.start) // EPOCH_S) + 1

    def deliver(self, node, items, wait="disk", noise=()):
        """Give a node some mail. Noise is mail that nobody else gets, and is left out of the record."""
        everything = list(items) + list(noise)
        stamped = [fingerprint for scheme, fingerprint in everything if scheme == "stamp"]
        stamps = {s["fingerprint"]: s for s in self.net.stamps(node, stamped)} if stamped else {}
        batch = [stamps[f] if scheme == "stamp" else {"fingerprint": f, "scheme": scheme} for scheme, f in everything]
        answer = self.net.call(node, "observe", f"/v1/observations?wait={wait}", {"observations": batch})
        results = answer.body.pop("results", None) or [{}] * len(batch)
        rows = []
        for item, sent, result in zip(items, batch, results):
            dates = answer.asked, answer.got
            accepted = answer.code == 200 and "error" not in result
            if "evidence" in sent:
                dates = [int.from_bytes(base64.b64decode(sent["evidence"])[1:7]) / 1000] * 2
                accepted |= answer.code == 503  # A node with no epoch yet logs its mail all the same.
            rows.append(Row(node=node, item=item, asked=answer.asked, got=answer.got, code=answer.code, accepted=accepted,
                            first=self.epoch(dates[0]), last=self.epoch(dates[1]), state=result.get("state")))
        self.net.record.deliveries += rows
        return answer, rows

    def relay(self, node):
        """Send a node its mail once a second, however slowly it answers, and again if it was not taken."""
        def send(items, noise):
            _, rows = self.deliver(node, items, noise=noise)
            queue.extend(row.item for row in rows if not row.accepted)

        dice, queue = self.dice(f"relay {node}"), self.queues[node]
        time.sleep(dice.random())
        while self.sending:
            items = {queue.popleft() for _ in range(len(queue))}
            spawn(send, sorted(items), [self.item(dice) for _ in range(MAIL_PER_S)])
            time.sleep(1)

    def campaign(self):
        """Start campaigns of every size: most are just over the threshold or just under it."""
        def send(item, nodes):
            for node in nodes:
                self.queues[node].append(item)

        dice, threshold, everyone = self.dice("campaigns"), self.net.record.threshold, self.net.all
        later = collections.defaultdict(list)
        turn = 0
        while self.sending:
            item, nodes = self.item(dice), dice.sample(everyone, len(everyone))
            few = nodes[:threshold - 1]
            shape = dice.choice(["least", "least", "threshold", "growing", "hot", "repeated", "slow", "two schemes"])
            if shape == "least":
                send(item, nodes[:5])
            elif shape == "threshold":
                send(item, nodes[:threshold])
            elif shape == "growing":
                for step in range(4):
                    later[turn + 1 + 12 * step].append((item, nodes[6 * step:6 * step + 6]))
            elif shape == "hot":
                send(item, nodes)
            elif shape == "repeated":
                for step in range(5):
                    later[turn + 1 + 16 * step].append((item, few))
            elif shape == "slow":  # The first holders have expired when the others come.
                send(item, few)
                later[turn + 9 * EPOCH_S].append((item, nodes[-len(few):]))
            else:
                send((self.schemes[0], item[1]), few)
                send((self.schemes[-1], item[1]), few if len(self.schemes) == 1 else nodes[-len(few):])
            for pair in later.pop(turn, []):
                send(*pair)
            self.campaigns.append(item)
            turn += 1
            time.sleep(0.25)

    def about(self, node, kind, path, item, epoch=None):
        query = f"?scheme={item[0]}" + (f"&epoch={epoch}" if epoch else "")
        return self.net.call(node, kind, path.format(item[1]) + query, item=item, about=epoch)

    def watch(self, node):
        """Read a node's list, look an item up, and keep a copy of the list from its feed of changes."""
        dice, copy, cursor = self.dice(f"watch {node}"), {}, ""
        while self.watching:
            answer = self.net.call(node, "list", "/v1/popular")
            answer.late = [i for i in answer.body.get("items", []) if i.get("late_by")]
            answer.entries = entries(answer.body.pop("items", []))
            assert not answer.body.get("next"), "the workload is meant to keep the list to one page"
            if node % 5 == 0 and answer.code == 200:
                copy, cursor = self.follow(node, copy, cursor, answer.entries)
            lookup = self.about(node, "lookup", "/v1/items/{}", dice.choice(self.campaigns[-160:]))
            if lookup.body.get("status") == "popular" and dice.random() < 0.01:
                spawn(self.certify, node, lookup.item)
            time.sleep(0.5)

    def follow(self, node, copy, cursor, listed):
        """If the feed has had no change since before the list was read, the copy must equal it."""
        feed = self.net.call(node, "changes", f"/v1/changes?cursor={cursor}")
        if feed.code != 200:
            return copy, cursor
        if feed.body.get("reset"):
            whole = self.net.call(node, "reset", "/v1/popular")
            return (entries(whole.body.pop("items")), feed.body["cursor"]) if whole.code == 200 else ({}, "")
        changes = entries(feed.body.pop("items"))
        if not changes:
            self.net.expect("feed", copy == listed, f"node {node}'s feed and list differ in {copy.items() ^ listed.items()}")
        return {item: entry for item, entry in (copy | changes).items() if entry[0]}, feed.body["cursor"]

    def certify(self, node, item):
        answer = self.about(node, "certificate", "/v1/items/{}/certificate", item)
        if answer.code == 200:
            self.net.expect("offline", self.net.verifies(answer.body), f"the certificate of {item} was to verify")
            forged = answer.body | {"count": answer.body["count"] + 1}
            self.net.expect("offline", not self.net.verifies(forged), "a forged certificate was to be refused")
        answer = self.net.call(node, "head", "/v1/head")
        if answer.code == 200:
            self.net.expect("offline", self.net.verifies(answer.body), f"node {node}'s head was to verify")

    def probe(self):
        dice = self.dice("probes")
        while self.sending:
            item = self.item(dice)
            for node in dice.sample(self.net.all, dice.choice([1, 1, 2])):
                spawn(self.trace, node, item, random.Random(dice.random()))
            time.sleep(0.4)

    def trace(self, node, item, dice):
        """Follow one report: deliver it twice, fetch its receipts, and seek it for three epochs."""
        def report():
            answer = self.about(node, "report", "/v1/reports/{}", item, delivery.last)
            return answer.body if answer.body.get("state") == "saved" else None

        _, [delivery] = self.deliver(node, [item])
        if not delivery.accepted:
            return
        if dice.random() < 0.7:
            self.deliver(node, [item], wait="saved")
        if receipt := report():
            self.latest_receipt = receipt
            self.net.expect("offline", self.net.verifies(receipt), f"the receipt of {item} was to verify")
        for pause_s in 2, 4, 5, 5, 6:
            time.sleep(pause_s)
            report()
            epoch = min(delivery.last + dice.choice([0, 0, 1, 1, 2]), self.epoch(time.time() - 3))
            spawn(self.about, dice.choice(self.net.all), "tally", "/v1/items/{}/tally", item, max(epoch, delivery.last))


@functools.cache
def shared(pair):
    """Keep one copy of each pair, since the record repeats them a million times."""
    return pair


def entries(items):
    return {shared((i["scheme"], i["fingerprint"])): shared((i.get("count", 0), i.get("counted_in", 0) + i.get("late_by", 0))) for i in items}
