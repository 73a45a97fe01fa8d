# 50. The web page

## How it gets into the binary

`cargo build --release` must give a whole engine on a machine with no Node, and the page must work offline.

| Option | Why not |
| --- | --- |
| `build.rs` runs npm | Needs Node and the network for every build. |
| Leave the page out when there is no Node | Two different binaries, and the plain build is the worse one. |
| No build step: plain modules, with the libraries copied in | No types, and far more generated text in the tree. |
| **Commit the bundle, gzipped** | Chosen. Each change to the page adds 250 KB to the history. |

`make lint` bundles again, and compares the text, not the gzip, which may differ between versions of zlib. Node 18.19,
Debian's, and 20.20 gave the same bundle. Nodes send the gzip as it is.

Before gzip, CodeMirror is 380 KB, Observable Plot 283, Preact 22 and our own code 43. Plot was chosen, without a trial of
others, because error bars and bands are ordinary marks in it, and a test can measure SVG. It redraws the whole chart and
does not animate, so each bar keeps its first interval behind it in grey: the shrinking shows even in a still picture.

## Moving to another node

Another node is another origin. The token is in a header and there are no cookies, so allowing every origin gives a
stranger nothing. A list of members' origins, in CORS or in `connect-src`, would go stale when a node joined.

The longest wait between two refreshes on the screen, when the node that served the page and coordinated the job was
struck. 600M rows, four nodes of one thread, on a machine with a load of 20 to 30 from other work:

| | Three runs |
| --- | --- |
| Killed | 0.76, 0.47, 0.53 s |
| Frozen (the page waits out 2 s of silence) | 2.43, 2.03, 2.03 s |

In those six runs the first estimate reached the page 84 to 152 ms after Ctrl-Enter.

## Ten thousand rows

Only 44 rows are in the document. With sorted estimates of 10,000 rows, the first came after 0.75, 0.77 and 1.01 s. Of 8
to 10 refreshes, three in each run held the page for over 50 ms, and the worst for 85. So there is no worker thread.
Earlier answers are kept for the plot of convergence, but at most 48, or about 200,000 rows.

`JSON.parse` rounds integers above 2^53. A line that has a run of 16 digits is first rewritten with those in quotes.

## Wrong guesses

- That a strict policy would only be a header. CodeMirror and Plot both add `<style>` elements. In a shadow root
  CodeMirror uses a constructed sheet, which is allowed; Plot's is taken out. Then Chromium itself broke the policy, by
  keeping a keyword's colour when it was typed over. `plaintext-only` did not stop that; handling the input does.
- That a continuous query's lag is now less its last watermark. On an idle stream it read 9 s and then 17 s, with
  nothing left to do. Taking the stream's watermark changed nothing, because that stands still too. A query that has
  published every record now has no lag.
- That the last answer says how far the reducers are. It does, but a dead node slows the reply about the maps, and the
  reducers were drawn ahead of them. They are now held to that reply's cut.
- From the screenshots: one reducer as a bar was a purple slab; 20 labels ran together; a maximum, which has no interval,
  was the column drawn first; and columns spread over the whole width could not be read across.
