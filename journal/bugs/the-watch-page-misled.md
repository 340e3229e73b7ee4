# The watch page and the demo misled their viewers

**Found by** a tester of the web pages, at `987dcbae`.

| how it showed | cause | fix |
| --- | --- | --- |
| A paused video played after the origin's restart. | Opening it again always called `play()`. | The page remembers the viewer's pause. |
| A capped stream was blamed on "shared or weak" air. | A grant does not say why it is low. | The sentence says only what the origin knows. It has no test. |
| With its relay down, the origin said "Asking the mesh for room". | The report ignored what `/health` knew. | It names the relay. |
| After an operator's stop, a click on the title did nothing. | The address did not change. | The click opens the title again. |
| A link to a missing film gave no message. | | It gives one. |
| An ended demo showed a player's error and a current grant. | The player ignored the page's banner. | Both say that the mesh has ended. |
| A double click on Kill restarted the relay. | The first click put Restart under the pointer. | A second click counts only on the same action. |

**Tests.** `tests/video/test_page.py` and `tests/lab/livemap/test_controls.py`, in Chromium.
