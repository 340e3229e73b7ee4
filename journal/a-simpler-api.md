# A simpler API: new names, receipts and redirects

**The problem.** A sender had to know about `unanswered`, `asked_at`, `asker`, `waited_s` and `number`, each added for one rare fault, and the API's page had 3,300 words.
The daemon watched TCP acknowledgements to guess whether an `ok` had arrived, and saved a note for each listing. A late cap from a proxy still undid a newer one.

**What changed.** The new ledger never withdraws a saved start after a crash, so `unanswered` is ignored, and the watching and the notes are gone. Two things are new to a sender.
`new_name` replaces `waited_s` as the way to be served beside dead neighbours: it states a fact that the sender knows, where a wait had to be measured. A receipt is an opaque string to show again.
The page now has six rules and 2,050 words.

## Late requests with no number

| option | safe behind a proxy | `curl` with no `-L` | |
| --- | --- | --- | --- |
| check only that the connection is open | no | works | Not safe on a direct connection either, if a reset is lost. |
| redirect every such request | yes | breaks | It breaks the first example of the docs. |
| redirect all but loopback with no token | yes, for the documented set-ups | breaks from another machine | It would have let us delete the first-byte check, about 50 lines. |
| redirect when a proxy shows, and keep the first-byte check | if it shows | works | **Chosen.** |

No program that talks to a relay directly has to change, and that was worth 50 lines. A proxy that leaves no sign cannot be told from a client, so such a sender adds `?redirect=true`.

**Wrong guesses.**

- We first took any HTTP/1.0 request for nginx's. Our own outside clients speak HTTP/1.0 directly. nginx also sends `Connection: close`, which they do not need to.
- One byte sent ahead seemed enough. But a start's number names the replicas that will save it, and lapses when those change. The first start of a new relay then got 503.
  The API now sends the next letter of `HTTP` for each new number.

`Location` is only a query, so that it is right behind a proxy that changes the path. That was checked with nginx and `curl -L`.

## The OpenAPI document

`openapi-python-client generate` failed on `"items": false`, which msgspec writes for a tuple. `maxItems` says the same, so the key is dropped. The generator now makes all 13 operations, with no warning.
