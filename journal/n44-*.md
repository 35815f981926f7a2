
A device with requests of its own does not offer itself early, as it stays connected and its commit can do both. When it did, a browser test that needs a removal and an addition in one commit failed.
