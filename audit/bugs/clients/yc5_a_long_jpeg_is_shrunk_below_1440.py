"""YC5: the web app shrinks a long JPEG, such as a scrolling screenshot, until its shorter side is below 1,440 px.

Run from the repository's root: python3 yc5_a_long_jpeg_is_shrunk_below_1440.py BIN_DIR
"""

import base64

from yc_kit import App, browsers, web
from kit import expect, main, within

DRAW = """([width, height, kind]) => {
  const canvas = Object.assign(document.createElement("canvas"), { width, height }), brush = canvas.getContext("2d");
  brush.fillStyle = "white", brush.fillRect(0, 0, width, height), brush.fillStyle = "black";
  for (let y = 20; y < height; y += 40) brush.fillText(`line ${y}`, 10, y);
  return canvas.toDataURL(`image/${kind}`).split(",")[1];
}"""


def long_pictures(make):
    world = web(make)
    (ben,) = world.enrol("ben")
    with browsers() as playwright:
        app = App(playwright, world, "ada")
        group = app.join(ben, "quay")
        for picture in [1440, 14000, "png"], [1440, 9000, "jpeg"], [1440, 14000, "jpeg"], [1080, 20000, "jpeg"]:
            content = base64.b64decode(app.page.evaluate(DRAW, picture))
            app.page.get_by_label("Attach photos or files").set_input_files(dict(name="shot", mimeType=f"image/{picture[2]}", buffer=content))
            app.sees("No location is sent"), app.say(str(picture)), within(30, lambda: str(picture) in ben.texts(group))
            file = ben.read(group)[-1]["file"]
            expect("R114", f"{picture} keeps its width", file["width"] == picture[0], f"{file['width']} by {file['height']}")
        app.context.close()


main(long_pictures)
