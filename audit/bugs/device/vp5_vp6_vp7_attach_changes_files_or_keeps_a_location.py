"""VP5: `attach` damages files that have no location, in silence. VP6: some keep theirs. VP7: a repeat across the upgrade is refused."""

import io
import os
import struct
import subprocess
import tarfile
import zlib
from pathlib import Path

from kit import Phone, expect, main
from shared.people import invite


def start(make):
    world = make(["east"]).start()
    ana, ben = world.enrol("ana", "ben")
    group = ana.create("quay", ben)

    def passed(name, data):
        (path := world.folder / name).write_bytes(data)
        ben.must("save", group, ana.must("attach", group, path)[0]["record"], saved := world.folder / f"got-{name}")
        return saved.read_bytes()

    return world, ben, passed


def tar(folder):
    text = b'<rdf:RDF xmlns:rdf="x"><Berth><Location>Quay 4</Location></Berth></rdf:RDF>'
    with tarfile.open(fileobj=(file := io.BytesIO()), mode="w", format=tarfile.GNU_FORMAT) as archive:
        (info := tarfile.TarInfo(f"{folder}/berths.rdf")).size = len(text)
        archive.addfile(info, io.BytesIO(text))
    return file.getvalue()


def png(text=b"a\0b", trailer=b""):
    chunk = lambda kind, body: struct.pack(">I", len(body)) + kind + body + struct.pack(">I", zlib.crc32(kind + body))
    head = chunk(b"IHDR", struct.pack(">IIBBBBB", 1, 1, 8, 0, 0, 0, 0))
    return b"\x89PNG\r\n\x1a\n" + head + chunk(b"tEXt", text) + chunk(b"IDAT", zlib.compress(b"\0\0")) + chunk(b"IEND", b"") + trailer


def tiff(has_stale_pointer):
    """As Pillow saves a tagged TIFF with `tiffinfo=image.tag_v2`: the GPS pointer is copied, and its directory is not."""
    tags = [(256, 100), (257, 100), (258, 8), (259, 1), (262, 1), (273, 200), (278, 100), (279, 10000)] + [(0x8825, 400)] * has_stale_pointer
    head = b"II*\0" + struct.pack("<IH", 8, len(tags)) + b"".join(struct.pack("<HHII", tag, 4, 1, value) for tag, value in tags)
    return head.ljust(200, b"\0") + b"\x80" * 10000


def whole(make):
    _, _, passed = start(make)
    for name, data in {
        "control-site.tar": tar("site"),
        "sitewide.tar": tar("sitewide"),
        "control.tif": tiff(False),
        "stale.tif": tiff(True),
        "control.drawio.png": png(b"mxfile\0%3CmxCell%20value%3D%22Berth%22%2F%3E"),
        "plan.drawio.png": png(b"mxfile\0%3CmxCell%20value%3D%22Location%22%2F%3E"),
    }.items():
        got = passed(name, data)
        expect("VP5", f"{name} arrives whole", got == data, f"{sum(a != b for a, b in zip(got, data))} bytes differ, {len(data) - len(got)} are gone")


def located(world, name):
    path = world.folder / f"made-{name}"
    subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc=d=1:s=64x64", "-frames:v", "1", "-metadata", "location=+51.9+004.4/", "-metadata", "com.apple.quicktime.location.ISO6709=+51.9+004.4/", path], check=True)
    if path.suffix in (".jpg", ".jp2"):
        subprocess.run(["exiftool", "-q", "-overwrite_original", "-GPSLatitude=51.9", path], check=True)
    return path


def frames(path):
    played = subprocess.run(["ffmpeg", "-v", "warning", "-err_detect", "crccheck", "-i", path, "-f", "md5", "-"], capture_output=True, text=True)
    return (played.stderr + played.stdout).strip()


def locations(make):
    world, _, passed = start(make)
    for name in "control.jpg", "a.jp2", "a.flv", "a.ogv", "a.mkv", "a.webm":
        passed(name, located(world, name).read_bytes())
        left = subprocess.run(["exiftool", "-s", "-GPSLatitude", "-Location", world.folder / f"got-{name}"], capture_output=True, text=True).stdout
        expect("VP6", f"{name} has lost its location", not left, " ".join(left.split()))
        expect("SP2", f"{name} has no coordinates under any name", b"+51.9" not in (world.folder / f"got-{name}").read_bytes())
        made, got = (frames(world.folder / f"{it}-{name}") for it in ("made", "got"))
        expect("VP6", f"{name} decodes as it did", made == got and got.startswith("MD5="), got)


def repeat(make):
    world, ben, _ = start(make)
    photo = located(world, "a.jpg")
    for name in "control", "upgraded":
        phone = Phone(world, name)
        new = phone.command[0]
        if name == "upgraded":
            phone.command[0] = Path(os.environ["HAWSER_LAST"]) / "hawser"
        group = phone.enrol(invite(world, name)).create(name, ben)
        phone.must("attach", "--once", "k", group, photo)
        phone.command[0] = new
        answer = phone.run("attach", "--once", "k", group, photo)
        expect("VP7", f"{name}: the repeat is known for one", answer.code == 0, answer)


main(whole, locations, repeat)
