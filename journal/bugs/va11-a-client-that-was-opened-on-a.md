# A client that was opened on a relative path fails once the program changes directory

Bug: VA11

Found by: the independent test of the clients at `414cbc76`.

Open: A client that was opened on a relative path fails once the program changes directory.

**How it showed.** The bindings ignore `disappear`, and a client on a relative path dies when its program changes directory.

**Not reached.** No fix has been tried.

**Test.** [`va8_va11_python_on_a_shared_folder.py`](../../audit/bugs/clients/va8_va11_python_on_a_shared_folder.py), expected to fail.
