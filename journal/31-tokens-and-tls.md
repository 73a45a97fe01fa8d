# Tokens, TLS and the nodes' secret

**The problem.** There was one token. It was the administrator's, it was in every node's environment, and it was also
what nodes proved to each other. So any client could join as a node, and any program could read it from `/proc`. All
jobs had the user `admin`, so sharing time among users shared nothing.

## Checking a token

| Option | A submit pays | Revoking |
| --- | --- | --- |
| Read its record for each request | one more trip to etcd | at once, but open streams must poll |
| Signed tokens | nothing | needs a watched list anyway, and a signing key on every node |
| **Watch all the digests** | one hash and a lookup | as fast as a watch, and a stream waits on the same watch |

Only the last was built. Its trap is the token that was made a moment ago at another node, and that the watch does not
have yet. So a miss asks the store, four at a time, so that guesses cannot crowd out commits. A revoked token's record
stays: nodes register the first administrator's at every start, and would otherwise bring it back.

Roles are in one table of routes, and not in each handler, because others were adding routes at the same time. A route
that is forgotten is closed to all but administrators.

## The nodes' secret

I first meant to put it in a file for each machine. But whoever can write the metadata can already add an
administrator's token, so a secret kept there is no weaker, and needs no shipping. The first node draws it.

## Certificates

Machines join a Ray cluster long after `cluster up` has returned, at addresses that no one knew.

| Option | Why not |
| --- | --- |
| The launcher issues one for each machine | it must be alive, hold the key and renew them; systemd and KubeRay each need their own way |
| One certificate for all, under a made-up name | `curl` and `psql` check the host that they dialled |
| **Each node has the authority's key, and certifies itself** | a stolen key can pose as any node; but so can a stolen node |

A firm that will not spread a key gives each node `node.pem` instead.

On loopback TLS is off unless it is asked for. Its cost, on 4 nodes of 2 threads, for a blocking job that shuffles 34 MB
of 20 million rows: a median of 1.23 CPU-seconds against 1.09, over 7 alternating runs (ranges 1.10 to 3.39 and 1.05 to
3.25; the first run of each was cold). The machine's load was above 100, so that says only that the cost is not large.

## Limits

A plain cap on connections lets anyone without a token take them all. So strangers have a share of their own, in which
the oldest makes way. Each other limit gives one user half, since 80 analysts may well share one token.

With 300 submits at once, on a machine whose load was near 200, etcd missed its 2 s deadline and one got a 503. Storing
a plan is now tried three times. A client must still be ready for a 503.

**A wrong guess.** I first gave bodies a limit on silence. Its wrapper hides a body's length, by which ingest reserves
its memory: each small batch would have reserved the largest. A deadline keeps the length, and also stops a trickle.
